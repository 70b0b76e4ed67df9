"""Checks, before a job's first commit, that its pipeline computes the rows that the table holds.

A sample of committed inputs runs as controls whose rows are written to files, but never committed.
Workers repeat the reports of these files to a new coordinator, which continues the replay.
See journal/replay.md.
"""

import math
from collections.abc import Generator
from functools import partial
from typing import TypeVar

from pyroaring import BitMap

from headrace.coordinator.attribution.controls import ControlLeases
from headrace.coordinator.commands import CompareOutputs, Outbox
from headrace.coordinator.commit.progress import JobProgress
from headrace.coordinator.events import OutputsCompared, RunSnapshot, SampleSelected
from headrace.coordinator.scheduling.jobs import Job
from headrace.coordinator.scheduling.scheduler import Scheduler
from headrace.protocol.messages.control import ControlResult, ControlRole
from headrace.protocol.messages.failure import MIN_OUTAGE_TIMEOUT_S, Failure
from headrace.protocol.messages.job import JobSpec
from headrace.protocol.messages.outcome import Bundle, OutputFiles

T = TypeVar("T")
# A procedure that yields whenever it has to wait for an event.
_Steps = Generator[None, None, T]

# The inputs that a table stores for a manifest that lacks them. They follow its last position.
MAX_STORED_INPUT_COUNT = 48
# The inputs that always run: this share of the job's own inputs, and at least the minimum.
_FIRST_GROUP_SHARE = 0.01
_MIN_FIRST_GROUP_COUNT = 2
# The rest of the sample runs as far as it is expected to fit in this time.
_SECOND_GROUP_S = 10.0
# An input that is lost this often may be what kills its workers. It is skipped if another one has
# run. Otherwise it runs again, and the job fails after this many losses in all.
_MAX_LOSS_COUNT, _MAX_TOTAL_LOSS_COUNT = 3, 20
_RETRY_INTERVAL_S = 2.0
# A sample that has failed waits this long for the job's own outputs to have a row.
_ROW_TIMEOUT_S = 120.0
# An unfinished group also goes to another worker after this long, and then at growing intervals.
_COPY_DELAY_S, _COPY_DELAY_FACTOR = 15.0, 4

_NO_SAMPLE = (
    "no committed input could be run again, so only the fingerprint has shown that this pipeline "
    "wrote the table"
)
_LOST_SAMPLE = (
    "the committed inputs that the job compares with the table have lost their worker or executor "
    f"{_MAX_TOTAL_LOSS_COUNT} times, and nothing was committed. Run the job again, or pass "
    'on_change="keep" (--on-change keep) if the pipeline and its models are unchanged'
)


def needs_replay(
    spec: JobSpec, snapshot: RunSnapshot, *, has_rows: bool = False, has_stored_inputs: bool = False
) -> bool:
    """A job that has committed an output has passed its replay before a restart."""
    # If no input of the table's outputs is known, the replay only reports that.
    has_outputs = snapshot.outputs or has_stored_inputs or (has_rows and not snapshot.changed_count)
    if spec.on_change == "keep" or snapshot.committed_count or not has_outputs:
        return False
    return spec.on_change == "reprocess" or bool(JobProgress(spec, snapshot, 0.0).initial_positions)


class Replay:
    """Call `advance` after each event, and commit nothing while `is_running`.

    Attributes:
        has_invalidated_table: The rows differ, and `on_change="reprocess"` has made all outcomes
            stale. The run must be opened again. Without that option, the comparison fails the job.
        notice: Set if it has ended without a comparison.
        fault: Set if a stage's failures prevent a verdict. The job must fail with this message.
    """

    def __init__(
        self,
        job: Job,
        controls: ControlLeases,
        scheduler: Scheduler,
        outbox: Outbox,
        *,
        input_count: int,
        snapshot: RunSnapshot,
    ) -> None:
        self.is_running = snapshot.needs_replay
        self.has_invalidated_table = False
        self.notice = self.fault = ""
        self._job = job
        self._controls = controls
        self._scheduler = scheduler
        self._outbox = outbox
        self._time_s = 0.0
        self._snapshot = snapshot
        # When a sample that has given no rows runs for the last time.
        self._last_run_s = math.inf
        self._last_failure: Failure | None = None
        self._loss_count = 0
        self._sample: list[int] | None = None
        # The first and the latest output of each input that has run again, by position.
        self._first_outputs: dict[int, OutputFiles] = {}
        self._latest_outputs: dict[int, OutputFiles] = {}
        self._comparison: list[str] | None = None
        self._steps = self._compare_pipelines(input_count)

    def handle_event(self, event: SampleSelected | OutputsCompared) -> None:
        if isinstance(event, SampleSelected):
            self._sample = event.positions
        else:
            self._comparison = event.differences

    def record_bundle(self, bundle: Bundle, time_s: float) -> BitMap:
        """Record and return its committed inputs, whichever coordinator has leased them."""
        listed_count = bundle.positions.range_cardinality(0, self._snapshot.input_count)
        positions = (bundle.positions & self._snapshot.outputs) | bundle.positions[listed_count:]
        for position in positions:
            self._latest_outputs[position] = files = bundle.locate_output(position)
            self._first_outputs.setdefault(position, files)
        if positions != bundle.positions:
            # Only rows show that all stages work, but outputs without rows can fill the workers.
            delay_s = 0.0 if bundle.files else _ROW_TIMEOUT_S
            self._last_run_s = min(self._last_run_s, time_s + delay_s)
        return positions

    def advance(self, time_s: float, *, is_complete: bool) -> None:
        """`is_complete` says whether all of the job's own inputs have an outcome."""
        self._time_s = time_s
        if is_complete:
            self._last_run_s = time_s
        try:
            next(self._steps)
        except StopIteration:
            self.is_running = self.has_invalidated_table or bool(self.fault)

    def _compare_pipelines(self, input_count: int) -> _Steps[None]:
        while self._sample is None:
            yield
        first_count = max(_MIN_FIRST_GROUP_COUNT, int(_FIRST_GROUP_SHARE * input_count))
        outputs = yield from self._run_sample(self._sample, first_count)
        # An input that the manifest lacks is compared only if it gives rows.
        if not any(key < self._snapshot.input_count or outputs[key].paths for key in outputs):
            if self._loss_count >= _MAX_TOTAL_LOSS_COUNT:
                self.fault = _LOST_SAMPLE
                return
            self.notice = _NO_SAMPLE
            self._job.history.record_event("replay", self.notice)
            return
        # A column that also differs between two runs of this pipeline is random.
        latest_outputs = {key: self._latest_outputs.get(key, outputs[key]) for key in outputs}
        runs = [outputs] if latest_outputs == outputs else [outputs, latest_outputs]
        if not (yield from self._compare_outputs(runs, is_final=False)):
            return
        if not (fresh_outputs := (yield from self._repeat_inputs(list(outputs)))):
            self.fault = _describe_failed_repetition(self._last_failure)
        elif texts := (yield from self._compare_outputs([outputs, fresh_outputs], is_final=True)):
            text = f"processing all inputs again, because {texts[0]}"
            self._job.history.record_event("replay", text)
            self.has_invalidated_table = True

    def _run_sample(self, sample: list[int], first_count: int) -> _Steps[dict[int, OutputFiles]]:
        # An earlier coordinator may have leased the first group when the job started.
        start_s = self._time_s - self._job.is_recovered * self._job.history.get_age("job_started")
        outputs = yield from self._run_inputs(sample[:first_count], "replay")
        # An input that a filter drops succeeds also while a later stage is down.
        has_rows = any(files.paths for files in outputs.values())
        if has_rows or (outputs and self._last_failure is None):
            second_count = int(first_count * _SECOND_GROUP_S / max(0.1, self._time_s - start_s))
            yield from self._run_inputs(sample[first_count:][:second_count], "replay")
        else:
            # Either the sources of these inputs are gone, or a stage is down for now.
            while sample and self._time_s < self._last_run_s:
                yield
            yield from self._run_inputs(sample, "replay")
        return {key: self._first_outputs[key] for key in sample if key in self._first_outputs}

    def _repeat_inputs(self, positions: list[int]) -> _Steps[dict[int, OutputFiles]]:
        """These inputs have just succeeded, so if all of them fail, that is probably transient."""
        deadline_s = self._time_s + MIN_OUTAGE_TIMEOUT_S
        while True:
            retry_s = self._time_s + _RETRY_INTERVAL_S
            outputs = yield from self._run_inputs(positions, "fresh_replay")
            if outputs or retry_s > deadline_s:
                return outputs
            while self._time_s < retry_s:
                yield

    def _run_inputs(
        self, positions: list[int], role: ControlRole
    ) -> _Steps[dict[int, OutputFiles]]:
        """Return the outputs of those of `positions` that succeed."""
        outputs = self._first_outputs if role == "replay" else {}
        pending = set(positions)
        max_loss_count = self._loss_count + _MAX_LOSS_COUNT
        while (pending := pending - outputs.keys()) and self._loss_count < (
            max_loss_count if outputs else _MAX_TOTAL_LOSS_COUNT
        ):
            for position, result in (yield from self._lease_inputs(pending, role)).items():
                if isinstance(result, OutputFiles):
                    outputs.setdefault(position, result)
                elif isinstance(result, Failure):
                    self._last_failure = result
                    pending.remove(position)
        return {position: outputs[position] for position in positions if position in outputs}

    def _lease_inputs(
        self, positions: set[int], role: ControlRole
    ) -> _Steps[dict[int, ControlResult]]:
        """Return the first worker's results, or none if bundles have delivered them all."""
        reports: list[dict[int, ControlResult]] = []
        holder_ids: set[str] = set()

        def handle_results(worker_id: str, results: dict[int, ControlResult], _: float) -> None:
            holder_ids.remove(worker_id)
            is_complete = all(isinstance(item, OutputFiles | Failure) for item in results.values())
            if not reports and (is_complete or not holder_ids):
                reports.append(results)
                # A worker that leaves for another job says nothing about these inputs.
                self._loss_count += not (is_complete or self._job.history.has_moved(worker_id))

        copy_s, delay_s = self._time_s, _COPY_DELAY_S
        while not (reports or (role == "replay" and positions <= self._first_outputs.keys())):
            candidates = self._scheduler.list_retry_candidates() if self._time_s >= copy_s else []
            if worker_id := next((key for key in candidates if key not in holder_ids), None):
                holder_ids.add(worker_id)
                handler = partial(handle_results, worker_id)
                self._controls.lease_controls(worker_id, BitMap(positions), handler, role)
                copy_s, delay_s = self._time_s + delay_s, delay_s * _COPY_DELAY_FACTOR
            yield
        return reports[0] if reports else {}

    def _compare_outputs(
        self, runs: list[dict[int, OutputFiles]], *, is_final: bool
    ) -> _Steps[list[str]]:
        self._outbox.add_command(CompareOutputs(self._job.job_id, runs, is_final))
        while self._comparison is None:
            yield
        differences, self._comparison = self._comparison, None
        return differences


def _describe_failed_repetition(failure: Failure | None) -> str:
    cause = "their workers were lost"
    if failure:
        cause = f"stage {failure.stage!r} raised {failure.format_error()}"
    return (
        f"the committed inputs that the job compares with the table have failed for "
        f"{MIN_OUTAGE_TIMEOUT_S:g} s, and nothing was committed: {cause}"
    )
