"""A model of the object store and an output table, which checks every commit."""

from collections import Counter
from functools import partial
from random import Random
from typing import NamedTuple

from pyroaring import BitMap, FrozenBitMap

from headrace.coordinator.commands import Commit, CompareOutputs
from headrace.coordinator.events import Differences, RunSnapshot
from headrace.errors import FencedError
from headrace.protocol.messages.outcome import (
    Bundle,
    DataFile,
    OutputFiles,
    pack_input_ids,
    unpack_input_ids,
)
from headrace.protocol.messages.parts import PartId
from headrace.protocol.messages.rewrite import (
    ReplacementGroup,
    RewriteFailure,
    RewriteOutcome,
    RewriteResult,
    RewriteTask,
)
from headrace.table.commit.job_order import TableBusyError
from headrace.units import GIB
from simulation.clock import Callback, Clock, Process
from simulation.scenario import Row, Scenario

_LATENCY_S = 0.01


class Store:
    """Delays operations through outages. Clients retry, so an outage fails no operation."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._outage_end_s: dict[str, float] = {}
        self._table_outage_end_s: dict[int | None, float] = {}

    def start_outage(self, address: str, duration_s: float) -> None:
        self._outage_end_s[address] = self._clock.now_s + duration_s

    def start_table_outage(self, table_index: int, duration_s: float) -> None:
        self._table_outage_end_s[table_index] = self._clock.now_s + duration_s

    def call_when_reachable(
        self, process: Process, address: str, callback: Callback, table_index: int | None = None
    ) -> None:
        """Call `callback` after one request or reply has passed between `address` and the store."""
        ends_s = (
            self._outage_end_s.get(address, 0.0),
            self._table_outage_end_s.get(table_index, 0.0),
        )
        outage_s = max(0.0, max(ends_s) - self._clock.now_s)
        process.call_later(outage_s + self._clock.draw_latency(_LATENCY_S), callback)


class StoredFile(NamedTuple):
    epoch: int
    rows: list[Row]
    # The inputs of which it holds the rows of an earlier version.
    stale_positions: FrozenBitMap = FrozenBitMap()


class Table:
    """Half of the tables start with stale outcomes, and half of those in format version 1."""

    def __init__(self, clock: Clock, scenario: Scenario, index: int = 0) -> None:
        self.index = index
        self._clock = clock
        self._scenario = scenario
        self.files: dict[str, StoredFile] = {}
        # The rows of each stored part, by the id of its job and its own.
        self.parts: dict[tuple[str, PartId], list[Row]] = {}
        self.outputs = BitMap()
        self.errors = BitMap()
        self._duplicates: BitMap | None = None
        self._committed_paths: list[str] = []
        self._epoch = self._final_epoch = 0
        self._job_id = self._owner_id = ""
        self.tickets: dict[str, int] = {}
        self._min_ticket = 0
        # The epoch of the last job that was going to be refused, and when that happens.
        self._refused_epoch, self._refusal_s = -1, 0.0
        # The jobs that owned the table before a later writer.
        self._superseded_ids: set[str] = set()
        self._job_positions = BitMap()
        self._audit_count = 0
        # A generator of its own leaves the other draws of a seed unchanged.
        random = self._random = Random(repr(clock.random.getstate()) + " " * index)
        stale_share = random.choice([0, 0, 0.3, 1]) * scenario.may_have_stale_outcomes
        self._stale = BitMap(
            position
            for position, item in enumerate(scenario.inputs)
            if not item.is_duplicate and random.random() < stale_share
        )
        # The live files with stale rows. The coordinator holds back the replacements of large ones.
        self._stale_paths: list[str] = []
        self._file_bytes = random.choice([1, GIB])
        self._write_stale_files(random.randint(1, 6))
        self._changed_count = len(self._stale)
        self._is_migrated = not self._stale or random.random() < 0.5
        self._is_progress_outdated = bool(self._stale)

    def write_bundle(self, epoch: int, positions: BitMap, rows: list[Row]) -> Bundle:
        path = f"file{self._clock.generate_id()}"
        self.files[path] = StoredFile(epoch, rows)
        files = [DataFile(path, size_bytes=1, row_count=len(rows))]
        row_counts = Counter(row.position for row in rows)
        return Bundle(
            bundle_id=path,
            positions=positions,
            packed_input_ids=_pack_positions(positions),
            files=files,
            schema=None,
            row_counts=[[row_counts[position] for position in positions]],
            table_index=self.index,
        )

    @property
    def is_busy(self) -> bool:
        return self._epoch == self._refused_epoch and self._clock.now_s < self._refusal_s

    def take_ticket(self, job_id: str) -> int:
        return self.tickets.setdefault(job_id, len(self.tickets) + 1)

    def open_run(self, job_id: str, ticket: int) -> RunSnapshot:
        """Take the next epoch, unless a higher ticket has opened the table and was not refused."""
        if ticket < self._min_ticket:
            raise FencedError(f"{self._owner_id} has taken over the table from {job_id}")
        if self.is_busy and ticket < len(self.tickets):
            raise TableBusyError(f"a later job than {job_id} has opened the table")
        self._claim_epoch(job_id)
        if self._clock.random.random() < 0.7 or self._is_progress_outdated:
            self.audit_manifest(self._epoch)
        job_positions = self._job_positions if job_id == self._job_id else BitMap()
        return RunSnapshot(
            run_id=f"{job_id}/{self._final_epoch}/{self._audit_count}",
            input_count=len(self._scenario.inputs),
            epoch=self._epoch,
            outputs=self.outputs.copy(),
            errors=self.errors.copy(),
            duplicates=BitMap(self._duplicates or ()),
            is_audited=self._duplicates is not None,
            changed_count=self._changed_count,
            replacement_groups=[
                ReplacementGroup(BitMap(self.files[path].stale_positions), self._file_bytes)
                for path in self._stale_paths
            ],
            committed_count=len(job_positions & self.outputs),
            job_errors=job_positions & self.errors,
            needs_replay=bool(self.outputs)
            and not job_positions.intersect(self.outputs)
            and (self._duplicates is None or bool(self._list_missing_positions())),
            needs_sample=job_positions.intersect(self.outputs),
        )

    def list_parts(self, job_id: str) -> list[PartId]:
        return [part for part_job_id, part in self.parts if part_job_id == job_id]

    def delete_parts(self, parts: list[PartId]) -> None:
        for key in [key for key in self.parts if key[1] in parts]:
            del self.parts[key]

    def select_sample(self, outputs: BitMap) -> dict[int, int]:
        """Return the number of rows of some of `outputs` that have any."""
        row_counts = {key: len(self._read_rows(key, None) or ()) for key in outputs}
        return dict([item for item in row_counts.items() if item[1]][:16])

    def compare_outputs(self, command: CompareOutputs) -> Differences | None:
        differences: Differences = {}
        for position, new_files in command.new.items():
            pair = (command.old[position], new_files)
            old_rows, new_rows = (self._read_rows(position, files) for files in pair)
            if old_rows is None or new_rows is None:
                return None
            is_prefix = any(files and files.is_prefix for files in pair)
            row_count = min(len(old_rows), len(new_rows)) if is_prefix else None
            if old_rows[:row_count] != new_rows[:row_count]:
                differences[("value",)] = f"input {position} has {new_rows}, not {old_rows}"
        return differences

    def _read_rows(self, position: int, files: OutputFiles | None) -> list[Row] | None:
        """Return the rows in `files`, or else the committed ones. None if a file is gone."""
        if files is None:
            return self._scenario.compute_output(position, self.index)
        if not self.files.keys() >= set(files.paths):
            return None
        rows = (row for path in files.paths for row in self.files[path].rows)
        return [row for row in rows if row.position == position]

    def check_epoch(self, epoch: int) -> None:
        if epoch != self._epoch:
            error_type = TableBusyError if self._epoch == self._refused_epoch else FencedError
            raise error_type(f"epoch {self._epoch} has fenced epoch {epoch}")

    def audit_manifest(self, epoch: int) -> BitMap:
        self.check_epoch(epoch)
        self._audit_count += self._is_progress_outdated
        self._is_progress_outdated, self._is_migrated = False, True
        inputs = enumerate(self._scenario.inputs)
        self._duplicates = BitMap(position for position, item in inputs if item.is_duplicate)
        return self._duplicates.copy()

    def plan_rewrites(self, epoch: int, commit: Commit) -> list[RewriteTask]:
        """Return the tasks that remove the stale rows of `commit`, and that split its bundles."""
        self.check_epoch(epoch)
        build_task = partial(RewriteTask, epoch=epoch, schema="")
        positions, tasks = BitMap(entry.position for entry in commit.errors), []
        positions |= commit.upcoming_positions or BitMap()
        for bundle in commit.bundles:
            positions |= bundle.positions
            tasks += [
                build_task(
                    paths=(file.path,), packed_input_ids=bundle.packed_input_ids, keeps_inputs=True
                )
                for file in bundle.files
                if bundle.row_count < file.row_count
            ]
        return tasks + [
            build_task(paths=(path,), packed_input_ids=_pack_positions(replaced))
            for path in self._stale_paths
            if (replaced := positions & self.files[path].stale_positions)
        ]

    def rewrite_file(self, task: RewriteTask) -> RewriteOutcome:
        if (file := self.files.get(task.paths[0])) is None:
            return RewriteFailure("no such file", is_file_missing=True)
        listed = BitMap(map(int, unpack_input_ids(task.packed_input_ids)))
        rows = [row for row in file.rows if (row.position in listed) == task.keeps_inputs]
        path = f"copy{self._clock.generate_id()}"
        self.files[path] = StoredFile(task.epoch, rows, file.stale_positions - listed)
        return RewriteResult(DataFile(path, size_bytes=1, row_count=len(rows)))

    def compact_occasionally(self) -> None:
        """Merge the files with stale rows and vacuum them, as another program may at any time."""
        if len(self._stale_paths) > 1 and self._random.random() < 0.2:
            self._write_stale_files(len(self._stale_paths) - 1)

    def apply_commit(self, epoch: int, commit: Commit, copies: dict[RewriteTask, DataFile]) -> None:
        """`copies` has a result for each task of `plan_rewrites`."""
        tasks = self.plan_rewrites(epoch, commit)
        if commit.upcoming_positions:
            return
        assert commit.job_id not in self._superseded_ids, "later writer: an earlier job committed"
        assert self._is_migrated, "migration: a commit preceded it"
        if commit.job_id != self._job_id:
            self._job_id, self._job_positions = commit.job_id, BitMap()
        for bundle in commit.bundles:
            self._add_outcomes(self.outputs, bundle.positions)
            parts = [t for t in tasks if t.packed_input_ids == bundle.packed_input_ids]
            copy_paths = {task.paths[0]: copies[task].path for task in parts}
            self._add_files(bundle, [copy_paths.get(file.path, file.path) for file in bundle.files])
        for entry in commit.errors:
            self._add_outcomes(self.errors, BitMap([entry.position]))
            is_valid = self._scenario.is_valid(entry.position, self.index)
            assert not is_valid, f"valid input rejected: {entry}"
        copy_paths = {task.paths[0]: copies[task].path for task in tasks}
        self._stale_paths = [copy_paths.get(path, path) for path in self._stale_paths]
        stale = sorted(
            key for path in self._stale_paths for key in self.files[path].stale_positions
        )
        assert stale == list(self._stale), f"replacement: {stale} have old rows, not {self._stale}"

    def delete_inputs(self, share: float) -> None:
        """Fence the job and delete about `share` of the outcomes, unless the job has them all."""
        if self._duplicates is None or not self._list_missing_positions():
            return
        positions = self.outputs | self.errors | self._stale
        deleted = BitMap(key for key in positions if self._clock.random.random() < share)
        self._claim_epoch(f"delete{self._epoch}")
        self._is_progress_outdated = True
        self.outputs -= deleted
        self.errors -= deleted
        self._stale -= deleted
        self._write_stale_files(len(self._stale_paths))

    def run_second_writer(self, share: float) -> None:
        """Finish a job of another cluster, with other versions of about `share` of the inputs."""
        if self._duplicates is None or not self._list_missing_positions():
            return
        positions = BitMap(range(len(self._scenario.inputs))) - self._duplicates
        written = BitMap(key for key in positions if self._clock.random.random() < share)
        self._claim_epoch(f"writer{self._epoch}")
        self._is_progress_outdated = True
        self.outputs -= written
        self.errors -= written
        self._stale |= written
        self._write_stale_files(3)
        self._close_generation()

    def run_refused_job(self, duration_s: float) -> None:
        """Open the table for a job of another cluster, which ends without a commit."""
        self.take_ticket(f"refused{self._epoch}")
        self._epoch = self._refused_epoch = self._epoch + 1
        self._refusal_s = self._clock.now_s + duration_s

    def finish_run(self, epoch: int) -> None:
        """Make the final commit and delete the files that no commit added."""
        self.check_epoch(epoch)
        self.check_complete()
        self._close_generation()

    def _claim_epoch(self, owner_id: str) -> None:
        self._min_ticket = self.take_ticket(owner_id)
        if owner_id != self._owner_id:
            self._superseded_ids.add(self._owner_id)
        self._epoch, self._owner_id = self._epoch + 1, owner_id

    def _close_generation(self) -> None:
        self._final_epoch = self._epoch
        self.files = {path: self.files[path] for path in self._committed_paths + self._stale_paths}

    def _write_stale_files(self, file_count: int) -> None:
        """Deal the stale inputs to `file_count` files, which replace the previous ones."""
        for path in self._stale_paths:
            del self.files[path]
        positions = self._random.sample(list(self._stale), len(self._stale))
        self._stale_paths = [f"old{self._random.getrandbits(32)}" for _ in range(file_count)]
        for index, path in enumerate(self._stale_paths):
            self.files[path] = StoredFile(0, [], FrozenBitMap(positions[index::file_count]))

    def check_complete(self) -> None:
        assert not self._stale, f"replacement: positions {list(self._stale)} are still stale"
        missing = self._list_missing_positions()
        assert not missing, f"exactly once: positions {list(missing)} have no outcome"

    def _list_missing_positions(self) -> BitMap:
        return BitMap(range(len(self._scenario.inputs))) - self._get_finished_positions()

    def _get_finished_positions(self) -> BitMap:
        assert self._duplicates is not None, "exactly once: a commit preceded the audit"
        return self.outputs | self.errors | self._duplicates

    def _add_outcomes(self, outcomes: BitMap, positions: BitMap) -> None:
        repeated = positions & self._get_finished_positions()
        assert not repeated, f"exactly once: positions {list(repeated)} got a second outcome"
        outcomes |= positions
        self._stale -= positions
        self._job_positions |= positions

    def _add_files(self, bundle: Bundle, paths: list[str]) -> None:
        scenario, rows = self._scenario, []
        for path in paths:
            file = self.files.get(path)
            assert file and file.epoch > self._final_epoch, f"durability: {path} may be collected"
            assert path not in self._committed_paths, f"deletion: {path} was committed again"
            self._committed_paths.append(path)
            rows += file.rows
        expected = [
            row for key in bundle.positions for row in scenario.compute_output(key, self.index)
        ]
        actual = sorted(rows, key=lambda row: row.position)
        assert actual == expected, f"whole inputs: {paths} have {actual}, expected {expected}"
        are_valid = (scenario.is_valid(key, self.index) for key in bundle.positions)
        assert all(are_valid), f"invalid input committed: {paths}"


def _pack_positions(positions: BitMap) -> bytes:
    return pack_input_ids(list(map(str, positions)))
