"""Where the inputs of a job come from."""

from msgspec import Struct

from headrace.units import MIB

# Manifests up to this total size are kept with the job. Of larger ones it keeps the versions.
MAX_PINNED_BYTES = 16 * MIB


class PinnedFile(Struct, frozen=True):
    """A manifest file as it was at a job's submission. `content` is None if it is too large."""

    uri: str
    # The entry of `ManifestSource.uris` that matched it.
    pattern: str
    size_bytes: int
    version: str
    content: bytes | None


class RowFilter(Struct, frozen=True):
    """A pyarrow expression as an Arrow IPC file, and the columns that it names."""

    expression: bytes
    columns: tuple[str, ...]


class Selection(Struct, frozen=True):
    """The `columns`, `filter` and `unique_by` of `read_manifest` and `read_delta`."""

    columns: tuple[str, ...] | None = None
    filter: RowFilter | None = None
    unique_by: tuple[str, ...] = ()


class ManifestSource(Struct, frozen=True, tag=True):
    """Manifest files. Each of `uris` is an absolute file, directory or glob.

    Attributes:
        requires_uri: The first stage is `fetch`, so a manifest without `uri_column` is refused.
    """

    uris: list[str]
    id_column: str | None = None
    uri_column: str = "uri"
    version_column: str | None = None
    requires_uri: bool = False
    # If there are any, they are read in place of what `uris` match now.
    pinned_files: list[PinnedFile] = []
    selection: Selection = Selection()


class DeltaSnapshot(Struct, frozen=True):
    """One version of one Delta table."""

    table_id: str
    version: int


class DeltaSource(Struct, frozen=True, tag=True):
    """The rows of a Delta table. `snapshot` is set when the job is submitted."""

    uri: str
    id_column: str | None = None
    uri_column: str = "uri"
    version_column: str | None = None
    snapshot: DeltaSnapshot | None = None
    requires_uri: bool = False
    selection: Selection = Selection()


class ResultSnapshot(DeltaSnapshot, frozen=True):
    """One version of a table that Headrace wrote. Its index is a prefix of any later one."""

    # The index consists of this many archives, and then of this many entries.
    archive_count: int
    entry_count: int
    # The Delta schema, or None if the table has never had rows.
    schema: str | None


class ResultSource(Struct, frozen=True, tag=True):
    """The outputs in a table that Headrace wrote. `snapshot` is set when the job is submitted."""

    uri: str
    columns: tuple[str, ...] | None = None
    snapshot: ResultSnapshot | None = None


class FileSource(Struct, frozen=True, tag=True):
    """Every object that an absolute prefix or glob matches."""

    pattern: str


class WebDatasetSource(Struct, frozen=True, tag=True):
    """Every sample in the tar shards that the absolute `patterns` match."""

    patterns: list[str]
    # The query parameters that select a shard at its path, or None if any may.
    id_parameters: tuple[str, ...] | None = None


class ItemSource(Struct, frozen=True, tag=True):
    """Rows that the client has pickled. `versions` is empty if the job predates them."""

    input_ids: list[str]
    uris: list[str]
    rows: list[bytes]
    versions: list[int] = []
    # The user chose none of the ids that have credentials, so the coordinator removes those.
    has_uri_ids: bool = False


SourceSpec = (
    ManifestSource | DeltaSource | ResultSource | FileSource | WebDatasetSource | ItemSource
)
