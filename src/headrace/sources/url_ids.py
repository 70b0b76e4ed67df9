"""The default ids of inputs whose URLs have credentials. See journal/bugs/signed-ids.md."""

import threading
from collections.abc import Sequence
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.compute as pc

from headrace.errors import ManifestError
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.storage.signed_urls import CANDIDATE_PATTERN, remove_credentials
from headrace.storage.uri import redact_text
from headrace.table.commit.records import Outcome
from headrace.table.delta.table_store import TableStore
from headrace.table.index.stored_urls import iterate_outcomes

if TYPE_CHECKING:
    import sqlite3


class UrlIds:
    """Removes credentials, but keeps the ids with credentials that the tables already have."""

    def __init__(self, table_uris: Sequence[str]) -> None:
        self._table_uris = table_uris
        self._lock = threading.Lock()
        # For each table, once they are loaded. None if it has no id with credentials.
        self._databases: list[sqlite3.Connection | None] | None = None

    def __reduce__(self) -> tuple[type["UrlIds"], tuple[Sequence[str]]]:
        is_empty = self._databases is not None and not any(self._databases)
        return UrlIds, (() if is_empty else self._table_uris,)

    def identify_uris(self, uris: pa.Array) -> pa.Array:
        """Return the id of each of `uris`. The first URL with a credential loads the index."""
        text = bytes(uris.buffers()[2] or b"")
        if b"?" not in text and b"@" not in text:  # This is much faster than the pattern.
            return uris
        is_candidate = pc.match_substring_regex(uris, CANDIDATE_PATTERN)
        with self._lock:
            input_ids = list(map(self._identify_url, uris.filter(is_candidate).to_pylist()))
        return pc.replace_with_mask(uris, is_candidate, pa.array(input_ids, pa.string()))

    def _identify_url(self, url: str) -> str:
        if (input_id := remove_credentials(url)) == url:
            return url
        if self._databases is None:
            self._databases = list(map(_load_stored_ids, self._table_uris))
        input_ids = {_find_id(database, url, input_id) for database in self._databases}
        if len(input_ids) > 1:
            raise build_id_conflict(input_id)
        return input_ids.pop() if input_ids else input_id


def build_id_conflict(uri: str) -> ManifestError:
    return ManifestError(
        f"the job's tables have different ids for {redact_text(uri)}, because earlier jobs have "
        "listed it under different URLs. Run their pipelines as separate jobs."
    )


def _find_id(database: "sqlite3.Connection | None", url: str, input_id: str) -> str:
    query = "SELECT url, is_deleted FROM ids WHERE id = ? LIMIT 2"
    rows = database.execute(query, (input_id,)).fetchall() if database else []
    if len(rows) > 1:
        return url  # The table has had this object's signatures as separate inputs.
    return rows[0][0] if rows and not rows[0][1] else input_id


def _load_stored_ids(table_uri: str) -> "sqlite3.Connection | None":
    """Return the table's ids with credentials, in a database that spills to a temporary file."""
    import sqlite3

    database = sqlite3.connect("", check_same_thread=False)
    database.execute("CREATE TABLE ids (id, url, is_deleted, PRIMARY KEY (id, url)) WITHOUT ROWID")
    for entry in iterate_outcomes(TableStore(table_uri)):
        statement = f"REPLACE INTO ids VALUES (?, ?, {int(entry.outcome == Outcome.NONE)})"
        urls = [
            text for text in unpack_input_ids(entry.packed_input_ids) if "?" in text or "@" in text
        ]
        pairs = zip(map(remove_credentials, urls), urls, strict=True)
        database.executemany(statement, (pair for pair in pairs if pair[0] != pair[1]))
    if database.execute("SELECT 1 FROM ids").fetchone():
        return database
    database.close()
    return None
