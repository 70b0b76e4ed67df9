"""How a worker finds the active coordinator among several addresses. A standby does not listen."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

from headrace.errors import AuthenticationError
from headrace.protocol.messages.requests import Term
from headrace.protocol.transport.endpoints import Connection, Handler, connect, exchange_messages
from headrace.protocol.transport.handshake import EarlierReleaseError
from headrace.protocol.transport.security import Security

logger = logging.getLogger(__name__)

_RECONNECT_DELAY_S = 0.2
_PROBE_INTERVAL_S = 1.0
_REPORTED_FAILURE_COUNT = 10


async def connect_to_any(
    addresses: list[str],
    security: Security,
    message_type: Any,
    handler: Handler,
    *,
    has_authenticated: bool,
) -> tuple[str, Connection]:
    """Try all `addresses` at once, until one accepts. `handler` may see surplus connections close.

    Raises:
        AuthenticationError: Only without `has_authenticated`. Once the token has worked, whatever
            else has taken an address is waited out. So is a coordinator of an earlier release.
    """

    async def connect_repeatedly(address: str) -> tuple[str, Connection]:
        failure_count = 0
        while True:
            try:
                return address, await connect(address, security, message_type, handler)
            except (OSError, AuthenticationError) as error:
                is_refused = isinstance(error, AuthenticationError) and not has_authenticated
                if is_refused and not isinstance(error, EarlierReleaseError):
                    raise
                failure_count += 1
                if failure_count == _REPORTED_FAILURE_COUNT:
                    logger.warning("waiting for the coordinator at %s: %r", address, error)
                await asyncio.sleep(min(_RECONNECT_DELAY_S, 0.02 * failure_count))

    tasks = [asyncio.create_task(connect_repeatedly(address)) for address in addresses]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        done = [task for task in tasks if not task.cancel()]
    results = [task.result() for task in done if task.exception() is None]
    for _, surplus in results[1:]:
        surplus.close()
    return results[0] if results else done[0].result()


async def leave_when_superseded(
    connection: Connection, address: str, security: Security, get_term: Callable[[], Term]
) -> None:
    """Close `connection` once the coordinator at `address` has a higher term than its own.

    A coordinator that cannot reach `--state` does not see its successor's claim, and a paused one
    keeps its connections open. The older of the two is told, and steps down.
    """
    while not connection.is_closed:
        await asyncio.sleep(_PROBE_INTERVAL_S)
        term = get_term()
        other_term = await exchange_messages(address, security, term, Term)
        if other_term and other_term.supersedes(term):
            connection.send(other_term)
            connection.close()
        elif other_term == term:
            return  # Both addresses belong to one coordinator.
