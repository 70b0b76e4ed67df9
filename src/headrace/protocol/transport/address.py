"""Network addresses in the form HOST:PORT."""

import ipaddress
import re

from headrace.errors import ConfigurationError

DEFAULT_HOST = "127.0.0.1"
DEFAULT_PORT = 7400
MAX_PORT = 65535
DEFAULT_ADDRESS = f"{DEFAULT_HOST}:{DEFAULT_PORT}"
ADDRESS_VARIABLE = "HEADRACE_ADDRESS"

_ADDRESS_PATTERN = re.compile(r"(?:\[([\w:.%]+)\]|([\w.-]*))(?::(\d{1,5}))?", re.ASCII)


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and port of `address`. They default to loopback and `DEFAULT_PORT`."""
    match = _ADDRESS_PATTERN.fullmatch(address.strip())
    if match is None or match[0].isdigit() or ".." in address or int(match[3] or 0) > MAX_PORT:
        raise ConfigurationError(
            f"invalid address {address!r}: expected HOST:PORT, such as {DEFAULT_ADDRESS} or "
            f"[::1]:{DEFAULT_PORT}"
        )
    return match[1] or match[2] or DEFAULT_HOST, int(match[3] or DEFAULT_PORT)


def split_addresses(addresses: str) -> list[str]:
    """Return the distinct members of a comma-separated list, which are all validated."""
    members = [member.strip() for member in addresses.split(",")]
    members = list(dict.fromkeys(filter(None, members))) or [addresses]
    for member in members:
        parse_address(member)
    return members


def format_address(host: str, port: int) -> str:
    """Invert `parse_address`."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(ip_address: str) -> bool:
    """Return whether the numeric `ip_address` belongs to the loopback interface."""
    return ipaddress.ip_address(ip_address.removeprefix("::ffff:")).is_loopback
