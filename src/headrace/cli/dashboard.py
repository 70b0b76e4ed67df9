"""The `--dashboard` option and the `dashboard-key` command."""

import sys
from typing import TYPE_CHECKING

import click

from headrace.protocol.transport.security import Security

if TYPE_CHECKING:
    from headrace.dashboard.server import StatusSource

DASHBOARD_VARIABLE = "HEADRACE_DASHBOARD"

dashboard_option = click.option(
    "--dashboard",
    metavar="HOST:PORT",
    envvar=DASHBOARD_VARIABLE,
    help="Serve the read-only dashboard and /metrics on this address.",
)


def serve_dashboard(address: str, token: str, source: "StatusSource") -> str:
    """Start the dashboard, print its link and return its address.

    The link has the key only on a terminal, never in a log.
    """
    from headrace.dashboard.server import start_dashboard

    dashboard = start_dashboard(address, source, token)
    link = dashboard.url
    if not sys.stderr.isatty():
        link = f"{link.partition('#')[0]}#key=KEY (`headrace dashboard-key` prints KEY)"
    click.echo(f"The dashboard is at {link}", err=True)
    return dashboard.address


@click.command("dashboard-key")
def print_dashboard_key() -> None:
    """Print the read-only key of the dashboard and /metrics.

    It is derived from HEADRACE_TOKEN.
    """
    from headrace.dashboard.server import derive_dashboard_key

    click.echo(derive_dashboard_key(Security.from_environment().token))
