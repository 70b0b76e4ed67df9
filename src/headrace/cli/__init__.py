"""The `headrace` command."""

import pkgutil
from typing import Any

import click

from headrace.errors import HeadraceError
from headrace.protocol.release import VERSION

# A command's module is imported only when it is needed, because the modules that a worker loads
# count against its memory budget.
_COMMANDS = {
    "demo": "headrace.cli.demo:run_demo",
    "run": "headrace.cli.run:run_pipeline",
    "status": "headrace.cli.jobs:show_status",
    "logs": "headrace.cli.jobs:show_logs",
    "profile": "headrace.cli.profile:profile_stage",
    "cancel": "headrace.cli.jobs:cancel_job",
    "errors": "headrace.cli.tables:show_errors",
    "retry-errors": "headrace.cli.run:retry_error_entries",
    "debug": "headrace.cli.debug:debug_input",
    "verify": "headrace.cli.tables:verify_output",
    "delete": "headrace.cli.tables:delete_rows",
    "compact": "headrace.cli.tables:compact_files",
    "vacuum": "headrace.cli.tables:vacuum_files",
    "export": "headrace.cli.export:export_files",
    "cluster": "headrace.cli.cluster:start_cluster",
    "coordinator": "headrace.cli.cluster:start_coordinator",
    "worker": "headrace.cli.cluster:start_worker",
    "dashboard-key": "headrace.cli.dashboard:print_dashboard_key",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        return pkgutil.resolve_name(_COMMANDS[cmd_name]) if cmd_name in _COMMANDS else None

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except HeadraceError as error:
            from headrace.client.output import escape_control_characters

            raise click.ClickException(escape_control_characters(str(error))) from error


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(VERSION, prog_name="headrace")
def main() -> None:
    """A streaming batch engine for video, image and audio collections."""
