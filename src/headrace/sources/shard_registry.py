"""Which of a table's samples belong to a listed HTTP shard. See journal/bugs/webdataset-ids.md.

A query parameter may select a shard or authorize a request, and no response shows which. So the
table records digests of each shard's parameters and content. Two URLs of one path name one shard
if their parameters are equal, or those in `id_parameters`, or else their content. Otherwise a job
is refused if that question decides whether a stored sample is replaced.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import chain

import msgspec

from headrace.errors import ManifestError
from headrace.protocol.messages.outcome import unpack_input_ids
from headrace.protocol.messages.scan import ScanTask
from headrace.sources.released_shards import (
    ShardIdentity,
    build_released_version,
    find_shard_id,
    predict_selector,
    read_selector,
)
from headrace.sources.shard_ids import (
    USER_PARAMETER,
    build_exact_id,
    build_shard_id,
    get_parameter_name,
    list_parameters,
    list_unsigned_parameters,
    locate_shard,
    select_parameters,
)
from headrace.sources.shards import ShardIndex
from headrace.sources.versions import MISSING_VALIDATOR_TAG, is_http
from headrace.storage.failures import ObjectNotFoundError
from headrace.table.commit.records import Outcome
from headrace.table.delta.layout import PROGRESS_DIRECTORY
from headrace.table.delta.table_store import TableStore
from headrace.table.index.stored_urls import iterate_outcomes

_PATH = f"{PROGRESS_DIRECTORY}/shards.json"

# A digest of the name and one of the whole text, for each parameter.
_Parameters = tuple[tuple[str, str], ...]


class _Record(msgspec.Struct, eq=False):
    """A shard as a job last listed it.

    Attributes:
        parameters: None for the samples that an earlier release stored under an unknown URL.
        validator: The size, and the ETag or modification time.
        digest: That of the whole content, if a job has read it.
        version: That of the samples. It stays for as long as the content does.
    """

    shard_id: str
    parameters: _Parameters | None = None
    validator: str = ""
    digest: str = ""
    version: str = ""


class ShardRegistry:
    """Assigns ids and versions to the shards at `uris`, for the table at `table_uri`.

    Attributes:
        stored_ids: The ids in the table's index, at the paths of the URLs that have no record.
        has_ambiguous_released_ids: An earlier release has stored an id that may or may not be that
            of a listed URL.
    """

    def __init__(
        self, uris: list[str], id_parameters: Sequence[str] | None, table_uri: str | None
    ) -> None:
        urls = list(filter(is_http, uris))
        self._id_parameters = id_parameters
        self._parameters = {url: _digest_parameters(list_parameters(url)) for url in urls}
        self._check_distinct_urls()
        self._store = TableStore(table_uri) if table_uri and urls else None
        # Both are by the path of the URL, and the second also by the digest of the content.
        self._records: dict[str, list[_Record]] = defaultdict(list)
        self._records_by_digest: dict[tuple[str, str], list[_Record]] = defaultdict(list)
        self._used_ids: set[str] = set()
        self._stored_data = self._read_records()
        for record in msgspec.json.decode(self._stored_data, type=list[_Record]):
            self._add_record(record)
        self._matches: dict[str, _Record] = {}
        self._listed_records: set[_Record] = set()
        self._match_urls(None)
        self._match_urls(id_parameters)
        self.stored_ids = self._load_stored_ids()
        self._match_released_ids()
        self._ambiguous_ids = self._find_ambiguous_ids()
        self.has_ambiguous_released_ids = any(
            record.parameters is None and record.shard_id in self._ambiguous_ids
            for _, record in self._iterate_candidates()
        )
        # For each path with such an id, the URL of each key in the shards that get a new id.
        self._new_keys: dict[str, dict[str, str]] = {
            locate_shard(shard_id): {} for shard_id in self._ambiguous_ids
        }
        # The keys of the shards with a query that take over an id of an earlier release.
        self._adopted_keys: dict[str, set[str]] = defaultdict(set)

    @property
    def needs_all_indexes(self) -> bool:
        """Whether an id depends on all samples of a shard, or on the other shards."""
        records = self._matches.values()
        return bool(self._ambiguous_ids) or any(record.parameters is None for record in records)

    def build_scan_task(self, uri: str) -> ScanTask:
        """Return a task for the digest that `identify_shard` needs. This is thread-safe."""
        if uri not in self._parameters or not self._store:
            return ScanTask(uri)
        record = self._matches.get(uri)
        # A validator applies to one URL, so only the content can be compared with that of another.
        if not (list_unsigned_parameters(uri) or (record and record.digest)):
            return ScanTask(uri, digest_rule="without_validator")
        validator = (
            record.validator if record and record.parameters == self._parameters[uri] else ""
        )
        return ScanTask(uri, digest_rule="if_changed", known_validator=validator)

    def adopt_identities(self, identities: dict[str, ShardIdentity]) -> None:
        """Give the URLs without a match the identities that they had in an earlier release."""
        for url in self._list_unmatched_urls() if identities else ():
            shard_id, version = identities[url]
            self._match_record(url, self._add_record(_Record(shard_id, version=version)))

    def identify_shard(self, index: ShardIndex) -> ShardIdentity:
        """Return the id and the version to store. Call it once per shard."""
        if (url := index.uri) not in self._parameters:
            return url, index.version
        if not (record := self._matches.get(url) or self._match_content(index)):
            record = self._add_record(_Record(self._choose_id(url), version=index.version))
            self._match_record(url, record)
            if (urls_by_key := self._new_keys.get(locate_shard(url))) is not None:
                urls_by_key.update(dict.fromkeys(index.references, url))
        elif record.parameters is None and list_unsigned_parameters(url):
            self._adopted_keys[record.shard_id].update(index.references)
        if record.parameters is None:
            record.version = record.version or self._choose_released_version(index, record.shard_id)
        elif index.digest and record.digest:
            if index.digest != record.digest:
                record.version = f"{index.version}-{index.digest}"
        elif index.version != record.validator or index.digest:
            record.version = f"{index.version}-{index.digest}".rstrip("-")
        if index.digest or index.version != record.validator:
            record.digest = index.digest
        record.parameters, record.validator = self._parameters[url], index.version
        return record.shard_id, record.version

    def check_new_shards(self) -> None:
        """Raise `ManifestError` if a shard with a new id may be a rewrite of stored samples.

        Call it after the last `identify_shard`, because a later shard may be that of the samples.
        """
        shard_ids = {
            record.shard_id
            for location, urls_by_key in self._new_keys.items()
            for record in (self._records[location] if urls_by_key else ())
            if record.shard_id in self._ambiguous_ids and record not in self._listed_records
        }
        samples = self._find_samples(
            shard_ids, lambda shard_id, key: key in self._new_keys[locate_shard(shard_id)]
        )
        if samples:
            shard_id, key = min(samples)
            raise self._build_refusal(shard_id, key)

    def save_records(self) -> None:
        records = [
            record
            for record in chain.from_iterable(self._records.values())
            if record.parameters is not None or record.shard_id not in self._adopted_keys
        ]
        # An earlier release gave one id to all queries, so other samples may be of other shards.
        other_samples = self._find_samples(
            set(self._adopted_keys), lambda shard_id, key: key not in self._adopted_keys[shard_id]
        )
        records += map(_Record, sorted({shard_id for shard_id, _ in other_samples}))
        if self._store and (data := msgspec.json.encode(records)) != self._stored_data:
            self._store.put(_PATH, data)
            self._stored_data = data

    def _read_records(self) -> bytes:
        try:
            return self._store.read(_PATH) if self._store else b"[]"
        except ObjectNotFoundError:
            return b"[]"

    def _check_distinct_urls(self) -> None:
        keys = Counter(
            (locate_shard(url), _select_digests(parameters, self._id_parameters))
            for url, parameters in self._parameters.items()
        )
        for (location, _), count in keys.items():
            if count > 1:
                raise ManifestError(
                    f"{count} URLs of {location} are one shard, because they differ only in a "
                    "password, a cloud's signature, or parameters that id_parameters omits. List "
                    "each shard once, and name every parameter that selects one."
                )

    def _match_urls(self, names: Sequence[str] | None) -> None:
        """Match each URL with the last record that has equal parameters of these `names`."""
        records = {
            (location, _select_digests(record.parameters, names)): record
            for location, record in self._iterate_candidates()
            if record.parameters is not None
        }
        for url in self._list_unmatched_urls():
            key = locate_shard(url), _select_digests(self._parameters[url], names)
            if key in records:
                self._match_record(url, records[key])

    def _load_stored_ids(self) -> set[str]:
        """Return `stored_ids`, and add a record without parameters for each that has none."""
        urls = self._list_unmatched_urls()
        locations = set(map(locate_shard, urls))
        known_ids = self._used_ids.union(map(build_shard_id, urls))
        # Whether the last entry of each id is an outcome. Deleted ids are matched last.
        stored_ids: dict[str, bool] = {}
        for outcome, input_ids in self._iterate_outcomes() if urls else ():
            for prefix in sorted({text[: text.rfind("/") + 1] for text in input_ids}):
                shard_id = _find_prefix(prefix, known_ids) or find_shard_id(prefix, locations)
                if locate_shard(shard_id) in locations:
                    stored_ids[shard_id] = outcome != Outcome.NONE
        for shard_id in sorted(stored_ids, key=stored_ids.__getitem__):
            if shard_id not in self._used_ids:
                self._add_record(_Record(shard_id))
        return set(stored_ids)

    def _match_released_ids(self) -> None:
        """Match the ids of earlier releases that show all parameters that may select a shard."""
        records: dict[tuple[str, tuple[str, ...] | None], _Record] = {
            (location, read_selector(record.shard_id, self._id_parameters)): record
            for location, record in self._iterate_candidates()
            if record.parameters is None
        }
        for url in self._list_unmatched_urls() if records else ():
            key = locate_shard(url), predict_selector(url, self._id_parameters)
            if record := records.pop(key, None):
                self._match_record(url, record)

    def _find_ambiguous_ids(self) -> set[str]:
        """Return the ids of unlisted shards that may be those of the URLs without a match."""
        names = self._id_parameters
        if names is None:
            return {record.shard_id for _, record in self._iterate_candidates()}
        # Two selectors with the same names and other values are those of different shards.
        shapes: dict[str, set[tuple[str, ...] | None]] = defaultdict(set)
        for url in self._list_unmatched_urls():
            selector = predict_selector(url, names)
            shapes[locate_shard(url)].add(selector and tuple(map(get_parameter_name, selector)))
        return {
            record.shard_id
            for location, record in self._iterate_candidates()
            if record.parameters is None
            and shapes[location]
            != {tuple(map(get_parameter_name, read_selector(record.shard_id, names)))}
        }

    def _match_content(self, index: ShardIndex) -> _Record | None:
        if index.digest and self._id_parameters is None:
            for record in self._records_by_digest[locate_shard(index.uri), index.digest]:
                if record not in self._listed_records:
                    return self._match_record(index.uri, record)
        return None

    def _choose_released_version(self, index: ShardIndex, shard_id: str) -> str:
        version = build_released_version(index, shard_id)
        # The stored samples may be of another URL, and a size alone does not show equal content.
        if self._id_parameters is not None and version.endswith(f"-{MISSING_VALIDATOR_TAG}"):
            return f"{version}-{index.digest}"
        return version

    def _choose_id(self, url: str) -> str:
        parameters = list_parameters(url)
        if self._id_parameters is None:
            shard_id = build_shard_id(url)
        else:
            shard_id = build_exact_id(url, select_parameters(parameters, self._id_parameters))
        while shard_id in self._used_ids:
            shard_id = build_exact_id(url, [*parameters, USER_PARAMETER + shard_id])
        return shard_id

    def _add_record(self, record: _Record) -> _Record:
        location = locate_shard(record.shard_id)
        self._records[location].append(record)
        self._records_by_digest[location, record.digest].append(record)
        self._used_ids.add(record.shard_id)
        return record

    def _match_record(self, url: str, record: _Record) -> _Record:
        self._matches[url] = record
        self._listed_records.add(record)
        return record

    def _list_unmatched_urls(self) -> list[str]:
        return [url for url in self._parameters if url not in self._matches]

    def _iterate_candidates(self) -> Iterator[tuple[str, _Record]]:
        """Yield each path that has a URL without a match, with each record that has none."""
        for location in set(map(locate_shard, self._list_unmatched_urls())):
            for record in self._records[location]:
                if record not in self._listed_records:
                    yield location, record

    def _find_samples(
        self, shard_ids: set[str], is_selected: Callable[[str, str], bool]
    ) -> set[tuple[str, str]]:
        """Return the shard's id and the key of the selected samples that have an outcome."""
        samples: set[tuple[str, str]] = set()
        for outcome, input_ids in self._iterate_outcomes() if shard_ids else ():
            for input_id in input_ids:
                shard_id = _find_prefix(input_id, shard_ids)
                sample = shard_id, input_id[len(shard_id) + 1 :]
                if outcome == Outcome.NONE:
                    samples.discard(sample)
                elif shard_id and is_selected(*sample):
                    samples.add(sample)
        return samples

    def _iterate_outcomes(self) -> Iterator[tuple[Outcome | None, list[str]]]:
        for entry in iterate_outcomes(self._store) if self._store else ():
            yield entry.outcome, unpack_input_ids(entry.packed_input_ids)

    def _build_refusal(self, shard_id: str, key: str) -> ManifestError:
        url = self._new_keys[locate_shard(shard_id)][key]
        names = sorted(set(map(get_parameter_name, list_parameters(url))))
        remedy = (
            "Pass read_webdataset(id_parameters=[...]) with the names of the query parameters that "
            f"select a shard, or with [] if none does. This URL has {names}."
            if self._id_parameters is None
            else "An earlier release stored it without those parameters. Run the table's last job "
            "once more with its URLs, or delete that shard's samples and list it again."
        )
        return ManifestError(
            f"the shard {locate_shard(url)} has the key {key!r}, which the table has from another "
            "or an unknown URL of that path. It is unknown whether that was the same shard, whose "
            f"samples must be replaced, or another one. {remedy}"
        )


def _digest_parameters(parameters: list[str]) -> _Parameters:
    return tuple((_hash_text(get_parameter_name(text)), _hash_text(text)) for text in parameters)


def _select_digests(parameters: _Parameters, names: Sequence[str] | None) -> _Parameters:
    if names is None:
        return parameters
    name_digests = set(map(_hash_text, names))
    return tuple(pair for pair in parameters if pair[0] in name_digests)


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def _find_prefix(input_id: str, shard_ids: set[str]) -> str:
    """Return the longest of `shard_ids` that `input_id` continues with a slash, or ""."""
    while (input_id := input_id.rpartition("/")[0]) and input_id not in shard_ids:
        pass
    return input_id
