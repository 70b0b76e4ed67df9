"""Searches a table's index for ids that are URLs with other credentials."""

from collections.abc import Iterable, Iterator

from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.storage.failures import ObjectNotFoundError
from headrace.storage.signed_urls import remove_credentials
from headrace.table.commit.record_chain import load_chain
from headrace.table.commit.records import IndexEntry, Outcome
from headrace.table.delta.delta_log import DeltaLog
from headrace.table.delta.table_store import TableStore


def find_stored_ids(store: TableStore, input_ids: Iterable[str]) -> dict[str, str]:
    """Map each id to itself or, for a URL with credentials that the table never had, to its id."""
    result = {text: text for text in input_ids}
    url_ids = {text: url_id for text in result if (url_id := remove_credentials(text)) != text}
    stored_ids: dict[str, set[str]] = {url_id: set() for url_id in url_ids.values()}
    current_ids: set[str] = set()
    for entry in iterate_outcomes(store) if url_ids else ():
        for text in unpack_input_ids(entry.packed_input_ids):
            if (matches := stored_ids.get(remove_credentials(text))) is not None:
                matches.add(text)
                (current_ids.discard if entry.outcome == Outcome.NONE else current_ids.add)(text)
    for url, url_id in url_ids.items():
        # Several signatures, including deleted ones, may be different inputs of one object.
        if url not in current_ids and (url_id in current_ids or len(stored_ids[url_id]) == 1):
            result[url] = url_id if url_id in current_ids else min(stored_ids[url_id])
    return result


def iterate_outcomes(store: TableStore) -> Iterator[IndexEntry]:
    """Yield the index in commit order, and from its start again if a job prunes it meanwhile."""
    log = DeltaLog(store)
    log.refresh()
    while log.state.version >= 0:
        log.get_metadata()  # It refuses another program's table.
        try:
            yield from (item for item in load_chain(store, log).iterate_entries() if item.outcome)
            return
        except ObjectNotFoundError:
            if not log.refresh_if_behind():
                raise
