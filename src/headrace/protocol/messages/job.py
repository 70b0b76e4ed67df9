"""The definition of a job. User code appears only as opaque bytes."""

import zlib
from typing import Literal

from msgspec import Struct, field

from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.source import SourceSpec
from headrace.protocol.release import get_release

StageKind = Literal["fetch", "map", "flat_map", "filter", "map_batches", "write"]
OnChange = Literal["error", "replay", "reprocess", "keep"]

DEFAULT_TIMEOUT_S = 600.0
# The `__name__` of the user's script under `python`, and under `headrace run`.
SCRIPT_MODULE_NAMES = ("__main__", "__pipeline__")


class StageSpec(Struct, frozen=True, kw_only=True):
    """One stage of a linear pipeline."""

    name: str
    kind: StageKind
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
    # A digest of each part that decides the stage's output, by the name that users see for it.
    fingerprint: dict[str, str] = {}
    # The digests that release 52cf5c4 computed for those parts, where they differ.
    legacy_digests: dict[str, str] = {}
    # The stage gets all rows of an input in order, in one executor, and one input at a time.
    is_ordered: bool = False
    # The function of this flat_map takes an iterator of all rows of an input, instead of one row.
    is_grouped: bool = False
    # The function is a coroutine, so one executor has many calls in flight.
    is_async: bool = False
    # The next stage also accepts a seekable file, so this fetch need not download a large object.
    reads_files: bool = False
    # The stage divides the output of a long input into parts, which the writer stores.
    is_splittable: bool = False
    # Every call with one row yields the same rows, so a retry can skip those that are stored.
    is_deterministic: bool = False
    # A column of new, contiguous arrays that the stage never accesses after it has yielded them.
    fresh_column: str | None = None
    # The next stage is the writer, which would have to import a library to read its tensors.
    feeds_writer: bool = False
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
    # The patterns of `write_delta(volatile_files=)`.
    volatile_files: tuple[str, ...] = ()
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


class JobSpec(Struct, frozen=True, kw_only=True):
    """Everything that a cluster needs to run a pipeline. The last stage is the write stage."""

    source: SourceSpec
    stages: list[StageSpec]
    table_uri: str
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
    # Workers go to the jobs with the highest priority that can use them.
    priority: int = 0
    # None sets no limit.
    max_error_rate: float | None = None
    # Process at most this many of the inputs that have no outcome yet.
    limit: int | None = None
    # Also process the inputs that have an error entry.
    retry_errors: bool = False
    # A zip archive of the user's local modules, which executors add to `sys.path`.
    module_archive: bytes = b""
    # What a job without inputs, whose only stage is the write stage, does to its table.
    maintenance: Compaction | Deletion | None = None


class InputRecord(Struct, array_like=True, gc=False):
    """One input. `row` is the pickled dict, with "input_id", that the first stage receives."""

    position: int
    input_id: str
    uri: str
    row: bytes
    # The size of the object at `uri`, or 0 if it is unknown.
    size_bytes: int = 0
    stored_parts: tuple[PartId, ...] = ()


class WorkerSpec(Struct, frozen=True, kw_only=True):
    """What a worker offers. `worker_id` is different after every restart."""

    worker_id: str
    address: str
    memory_bytes: int
    cpu_count: int
    resources: dict[str, int] = {}
    stage_names: list[str] | None = None
    # The digest of its Headrace source.
    release: str = field(default_factory=get_release)

    def can_run(self, stage: StageSpec) -> bool:
        """Return whether `--stages` allows `stage` and the resources suffice for one executor."""
        return (self.stage_names is None or stage.name in self.stage_names) and all(
            self.resources.get(name, 0) >= amount for name, amount in stage.resources.items()
        )


def compute_name_checksum(name: str) -> int:
    return zlib.crc32(name.encode(errors="replace"))
