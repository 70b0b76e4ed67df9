"""The definition of a job. User code appears only as opaque bytes."""

import math
import zlib
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from headrace.protocol.messages.failure import Failure
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.source import DeltaSource, FileSource, ManifestSource, SourceSpec
from headrace.protocol.release import get_release
from headrace.protocol.stage_tree import ALL_TABLES, StageTree

StageKind = Literal["fetch", "map", "flat_map", "filter", "map_batches", "write"]
OnChange = Literal["error", "replay", "reprocess", "keep"]

DEFAULT_TIMEOUT_S = 600.0
# The `__name__` of the user's script under `python`, and under `headrace run`.
SCRIPT_MODULE_NAMES = ("__main__", "__pipeline__")
# A file beside a worker's copies of the local modules. It lists where those of the requirements
# are, with null bytes as separators.
REQUIRED_LOCATIONS_NAME = ".required"


class StageSpec(Struct, frozen=True, kw_only=True):
    """One stage of a job. `StageTree` gives their structure."""

    # Unique in the job.
    name: str
    kind: StageKind
    # The stage whose output it gets. None means the previous one.
    parent_index: int | None = None
    # For the write stage: the last stage before each table. Empty means the previous one.
    leaf_indexes: tuple[int, ...] = ()
    # It passes on the source's rows, as the first stage of pipelines that share no other.
    is_implicit: bool = False
    # A pickled callable without parameters. Each executor calls it once to get the stage function.
    factory: bytes = b""
    # The client's minor version, such as "3.11". Empty in the saved job of an earlier release.
    python_version: str = ""
    # What one executor holds: whole units, or a fraction below 1 of one unit.
    resources: dict[str, int | float] = {}
    batch_size: int | None = None
    # The columns that a batch holds as arrays of objects, so that their shapes may differ.
    ragged_columns: tuple[str, ...] = ()
    timeout_s: float = DEFAULT_TIMEOUT_S
    # A digest of each component that decides the stage's output, by the name that users see for it.
    fingerprint: dict[str, str] = {}
    # The digests that release 52cf5c4 computed for those components, where they differ.
    legacy_digests: dict[str, str] = {}
    # The stage gets all rows of an input in order, in one executor, and one input at a time.
    is_ordered: bool = False
    # The function of this flat_map takes an iterator of all rows of an input, instead of one row.
    is_grouped: bool = False
    # The function is a coroutine, so one executor has many calls in flight.
    is_async: bool = False
    # A next stage also accepts a seekable file, so this fetch need not download a large object.
    reads_files: bool = False
    # This fetch gives a file for every object. `factory` does the same for one row at a time.
    opens_files: bool = False
    # The tables whose rows may have such a file for a sibling, and need its bytes in this stage.
    download_table_mask: int = 0
    # The stage divides the output of a long input into parts, which the writer stores.
    is_splittable: bool = False
    # For such a stage: the tables that need its rows in order. They store no parts, and the parts
    # of an input that has one of them run in sequence.
    ordered_table_mask: int = 0
    # Every call with one row yields the same rows, so a retry can skip those that are stored.
    is_deterministic: bool = False
    # A column of new, contiguous arrays that the stage never accesses after it has yielded them.
    fresh_column: str | None = None
    # Its only consumer is the writer, which would have to import a library to read its tensors.
    feeds_writer: bool = False
    # A fork follows, so its rows are pickled for a stage that would otherwise share its executor.
    ends_fusion: bool = False
    # An input may have many rows here, so a failed call is repeated before the input starts again.
    is_retried: bool = False
    # The most calls in flight on the whole cluster.
    max_concurrency: int | None = None
    # For a class: the state of the global generator of torch, if the script has seeded it.
    torch_state: bytes = b""
    # For a class: the other modules whose global generator the script has seeded.
    seeded_modules: tuple[str, ...] = ()
    # Another thread may read the group, and must not run an earlier stage that is bound to its own.
    needs_own_executor: bool = False
    # False for a built-in stage, and in the saved job of a release without `volatile_files`.
    observes_files: bool = False
    # The absolute paths in its code and values, whose files are observed wherever they are.
    named_paths: tuple[str, ...] = ()
    # The files and packages from which the job's own code comes. The fingerprint covers it.
    source_paths: tuple[str, ...] = ()
    # The patterns of `write_delta(volatile_files=)` that all its tables have.
    volatile_files: tuple[str, ...] = ()
    # Those that only some of them have. A matching file is observed, and also reported as volatile.
    partly_volatile_files: tuple[str, ...] = ()
    # For `store_files` into a directory: its path, and the client's `identify_root_file_system`.
    output_directory: str = ""
    client_file_system: str = ""

    @property
    def is_fusible(self) -> bool:
        """Whether one executor may run this stage together with fusible neighbors."""
        is_limited = self.resources or self.is_async or self.max_concurrency
        is_row_wise = self.kind in ("map", "flat_map", "filter")
        return is_row_wise and not (is_limited or self.needs_own_executor)


class Compaction(Struct, frozen=True, tag=True):
    target_size_bytes: int


class Deletion(Struct, frozen=True, tag=True):
    input_ids: list[str]


class StageIdentity(Struct, frozen=True):
    """The fields of a `StageSpec` that can depend on the table whose pipeline it is a part of."""

    name: str
    fingerprint: dict[str, str]
    legacy_digests: dict[str, str]
    volatile_files: tuple[str, ...]

    @classmethod
    def from_stage(cls, stage: StageSpec) -> "StageIdentity":
        return cls(stage.name, stage.fingerprint, stage.legacy_digests, stage.volatile_files)


class TableSpec(Struct, frozen=True, kw_only=True):
    """One output of a job, with the options of its `write_delta`."""

    uri: str
    version: str = ""
    # The columns that replay does not compare.
    volatile_columns: list[str] = []
    # The CRC-32 of each name and string constant in the user's code, which may name a column.
    # None in a job that an earlier release has saved.
    name_checksums: list[int] | None = None
    # What happens to outcomes that a pipeline with another fingerprint produced.
    on_change: OnChange = "error"
    # The Delta schema of `write_delta(schema=)`.
    declared_schema: str | None = None
    # None sets no limit.
    max_error_rate: float | None = None
    # By stage index: what the stage is in this table's pipeline alone, where that differs.
    stage_overrides: dict[int, StageIdentity] = {}


class Requirements(Struct, frozen=True):
    """The packages that a job needs besides, or in place of, those of its workers."""

    # In the format of a requirements file.
    text: str
    # As in RFC 3339. Later releases of the packages are ignored.
    submission_time: str


class JobSpec(Struct, frozen=True, kw_only=True):
    """Everything that a cluster needs to run a job. The last stage is the write stage."""

    source: SourceSpec
    stages: list[StageSpec]
    tables: list[TableSpec]
    # Workers go to the jobs with the highest priority that can use them.
    priority: int = 0
    # Process at most this many of the inputs that have no outcome yet.
    limit: int | None = None
    # Also process the inputs that have an error entry.
    retry_errors: bool = False
    # A zip archive of the user's local modules, which executors add to `sys.path`.
    module_archive: bytes = b""
    # What a job without inputs, whose only stage is the write stage, does to its table.
    maintenance: Compaction | Deletion | None = None
    requirements: Requirements | None = None
    # The job never ends by itself, and lists its source again at this interval.
    watch_s: float | None = None

    def find_watch_error(self) -> str | None:
        """Return why this job cannot have its `watch_s`, or None if it can."""
        if self.watch_s is None:
            return None
        if not 0 < self.watch_s < math.inf:
            return f"watch_s must be a positive number of seconds, not {self.watch_s:g}"
        if self.limit is not None:
            return f"a job with watch_s never ends, so it cannot have limit={self.limit}"
        if not isinstance(self.source, ManifestSource | FileSource | DeltaSource):
            return (
                "watch_s needs a pipeline that starts with read_manifest, read_files or "
                "read_delta. For any other source, submit the job again when it has changed"
            )
        return None

    def list_table_stages(self, table_index: int) -> list[int]:
        """Return the index in this job of each stage of `select_table(table_index)`."""
        path = StageTree(self.stages).get_path(table_index)
        return [index for index in path if not self.stages[index].is_implicit]

    def select_table(self, table_index: int) -> "JobSpec":
        """Return a job of one table, whose stages have the identities of its pipeline alone."""
        table, stages = self.tables[table_index], []
        for index in self.list_table_stages(table_index):
            identity = table.stage_overrides.get(index)
            fields = asdict(identity) if identity else {}
            stages.append(replace(self.stages[index], parent_index=None, leaf_indexes=(), **fields))
        return replace(self, stages=stages, tables=[replace(table, stage_overrides={})])

    def translate_failure(self, table_index: int, failure: Failure) -> Failure:
        """Return `failure` with the name that its stage has in the pipeline of one table."""
        index = next((i for i, stage in enumerate(self.stages) if stage.name == failure.stage), 0)
        if self.stages[index].is_implicit:
            index = self.list_table_stages(table_index)[0]
        name = (self.tables[table_index].stage_overrides.get(index) or self.stages[index]).name
        old_text, new_text = f"stage {failure.stage!r}", f"stage {name!r}"
        return replace(
            failure,
            stage=name,
            message=failure.message.replace(old_text, new_text),
            traceback=failure.traceback.replace(old_text, new_text),
        )


class TableTarget(Struct, frozen=True, array_like=True):
    """What a worker needs in order to write to a table. A provisional run knows only `uri`."""

    uri: str
    epoch: int = 0
    schema: str | None = None


class InputRecord(Struct, array_like=True, gc=False):
    """One input. `row` is the pickled dict, with "input_id", that the first stage receives."""

    position: int
    input_id: str
    uri: str
    row: bytes
    # The size of the object at `uri`, or 0 if it is unknown.
    size_bytes: int = 0
    stored_parts: tuple[PartId, ...] = ()
    # The tables for which it runs. A replay has exactly one.
    table_mask: int = ALL_TABLES
    # If a stage is splittable: a digest of the input's versions, which its stored parts must have.
    version: int = 0


class WorkerSpec(Struct, frozen=True, kw_only=True):
    """What a worker offers. `worker_id` is different after every restart."""

    worker_id: str
    address: str
    memory_bytes: int
    cpu_count: int
    resources: dict[str, int] = {}
    stage_names: list[str] | None = None
    # The version of its Headrace, "+", and the digest of that source.
    release: str = field(default_factory=get_release)
    protocol_version: int = 0

    def can_run(self, stage: StageSpec) -> bool:
        """Return whether `--stages` allows `stage` and the resources suffice for one executor."""
        is_allowed = self.stage_names is None or stage.name in self.stage_names or stage.is_implicit
        return is_allowed and all(
            self.resources.get(name, 0) >= amount for name, amount in stage.resources.items()
        )


def compute_name_checksum(name: str) -> int:
    return zlib.crc32(name.encode(errors="replace"))
