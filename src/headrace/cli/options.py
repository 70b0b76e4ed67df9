"""Options that several commands share."""

import logging
from collections.abc import Callable
from pathlib import Path

import click

from headrace.errors import ConfigurationError
from headrace.protocol.transport.address import ADDRESS_VARIABLE, DEFAULT_ADDRESS
from headrace.units import parse_size


def convert_size(_: click.Context, __: click.Parameter, value: str | None) -> int | None:
    """Convert the value of a SIZE option to bytes."""
    try:
        return None if value is None else parse_size(value)
    except ConfigurationError as error:
        raise click.BadParameter(str(error)) from None


def build_address_option(flag: str) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Return an option named `flag` for the address of a running coordinator."""
    return click.option(
        flag,
        metavar="HOST:PORT,...",
        default=DEFAULT_ADDRESS,
        envvar=ADDRESS_VARIABLE,
        show_default=True,
        show_envvar=True,
        help="The addresses of the coordinator and its standbys.",
    )


def _convert_resources(
    _: click.Context, __: click.Parameter, values: tuple[str, ...]
) -> dict[str, int]:
    resources: dict[str, int] = {}
    for item in (item for value in values for item in value.split(",")):
        name, _separator, count = map(str.strip, item.partition("="))
        if not name or not count.isdecimal():
            raise click.BadParameter(f"expected NAME=COUNT, such as model=2, not {item!r}")
        if name in resources:
            raise click.BadParameter(f"the resource {name!r} is given twice")
        resources[name] = int(count)
    return {name: count for name, count in resources.items() if count}


def _configure_logging(_: click.Context, __: click.Parameter, level: str) -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    logging.getLogger("headrace").setLevel(level.upper())


resource_option = click.option(
    "--resource",
    "resources",
    metavar="NAME=COUNT",
    multiple=True,
    callback=_convert_resources,
    help="Slots that a worker offers, such as model=2. Repeatable.",
)
memory_enforcement_option = click.option(
    "--memory-enforcement",
    type=click.Choice(["gate", "poll"]),
    default="gate",
    show_default=True,
    help="gate blocks an allocation until it fits the budget. poll can overshoot it.",
)
scratch_option = click.option(
    "--scratch",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    help="Where a worker keeps temporary files.",
)
scratch_limit_option = click.option(
    "--scratch-limit",
    metavar="SIZE",
    callback=convert_size,
    help="The scratch space of a worker.  [default: half of the free space, up to 64GiB]",
)
no_tls_option = click.option(
    "--no-tls",
    is_flag=True,
    help="Do not encrypt connections between hosts. Set it on every process or on none.",
)
log_level_option = click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"], case_sensitive=False),
    default="info",
    envvar="HEADRACE_LOG_LEVEL",
    show_default=True,
    expose_value=False,
    callback=_configure_logging,
)
