"""Drives the coordinator's state machine through a job of three tables."""

from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.protocol.messages import control
from headrace.protocol.messages.admission import Admission
from headrace.protocol.messages.failure import FailedInput, Failure
from headrace.protocol.messages.job import StageIdentity, StageSpec, TableSpec
from headrace.protocol.messages.outcome import Bundle, DataFile, pack_input_ids
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.stage_tree import ALL_TABLES, StageTree, iterate_tables
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness, MemoryTable

# fetch ─┬─ decode ─┬─ embed ──── table 0
#        │          └─ embed_2 ── table 1
#        └─ transcribe ────────── table 2
BRANCH_STAGES = [
    StageSpec(name="fetch", kind="fetch"),
    StageSpec(name="decode", kind="flat_map"),
    StageSpec(name="embed", kind="map_batches", resources={"model": 1}),
    StageSpec(name="embed_2", kind="map_batches", resources={"model": 1}, parent_index=1),
    StageSpec(name="transcribe", kind="map", parent_index=0),
    StageSpec(name="write", kind="write", leaf_indexes=(2, 3, 4)),
]
TREE = StageTree(BRANCH_STAGES)
TABLE_URIS = ["/first", "/second", "/speech"]


def build_tables(*options):
    """`options` has the fields of the first tables. Alone, the second one's model is "embed"."""
    overrides = [{}, {3: StageIdentity("embed", {}, {}, ())}, {}]
    return [
        TableSpec(uri=uri, **{"stage_overrides": overrides[index]} | fields)
        for index, (uri, fields) in enumerate(zip(TABLE_URIS, [*options, {}, {}, {}], strict=False))
    ]


class BranchCluster(CoordinatorHarness):
    """`snapshot_fields` has additional fields for the snapshot of each table, by its index.

    `differences` has what a comparison with the stored rows finds, by table index.
    """

    def __init__(self, input_count):
        self.tables = [MemoryTable() for _ in TABLE_URIS]
        self.snapshot_fields = [{} for _ in TABLE_URIS]
        # By worker id and position: the mask of its latest lease. And those of all canaries.
        self.masks, self.canary_masks = {}, []
        self.has_rows = True
        self.commits, self.verdicts = [], []
        # The commits of these tables are deferred until `resume_commands`.
        self.unavailable_indexes = set()
        super().__init__(input_count)

    def start_job(self, worker_ids="a", **options):
        for worker_id in worker_ids:
            self.connect_worker(worker_id)
        self.submit_job(**{"stages": BRANCH_STAGES, "tables": build_tables()} | options)
        return self

    def resume_commands(self):
        self.unavailable_indexes.clear()
        super().resume_commands()

    def send_heartbeat(self, worker_id, **fields):
        stages = [StageReport(StageCounters()) for _ in BRANCH_STAGES]
        super().send_heartbeat(worker_id, stages=stages, **fields)

    def get_masks(self, worker_id):
        return {position: self.masks[worker_id, position] for position in self.held[worker_id]}

    def list_outcomes(self):
        """Return the outputs of each table, and the stage of each of its entries by position."""
        return [
            (list(table.outputs), {key: entry.stage for key, entry in table.errors.items()})
            for table in self.tables
        ]

    def report_rows(self, worker_id, table_index, positions, *, has_rows=False):
        """Only rows make a sample, for which joining workers are checked."""
        bundle = Bundle(
            bundle_id=f"bundle-{next(self._sequence_numbers)}",
            positions=BitMap(positions),
            packed_input_ids=pack_input_ids(list(map(str, positions))),
            files=[DataFile("file", 1, len(positions))] * has_rows,
            table_index=table_index,
            row_counts=[[1] * len(positions)] * has_rows,
            schema=None,
        )
        # Only a lone worker reports its probation, because no test here answers an election.
        is_alone = len(self.specs) == 1
        producer_ids = self.get_admission(worker_id).producer_ids if is_alone else frozenset()
        self.send_message(worker_id, control.ReportBundle(RUN_ID, bundle, producer_ids))

    def finish_attempt(self, worker_id, position):
        table_mask = self.masks[worker_id, position]
        self.held[worker_id].discard(position)
        for table_index in iterate_tables(table_mask):
            self.report_rows(worker_id, table_index, [position], has_rows=self.has_rows)
        if table_mask != TREE.table_mask and position not in self.held[worker_id]:
            self.return_inputs(worker_id, [position])

    def fail_attempt(self, worker_id, position, stage, table_mask=ALL_TABLES, **fields):
        self.held[worker_id].discard(position)
        defaults = {"error_type": "ValueError", "message": "corrupt", "success_age_s": 0.0}
        failure = Failure(stage=stage, table_mask=table_mask, **defaults | fields)
        report = FailedInput(position, str(position), "/clip", failure)
        self.send_message(worker_id, control.ReportFailures(RUN_ID, [report]))

    def run_attempts(self, run_attempt, worker_id="a", duration_s=60):
        """Call `run_attempt` with each leased position and its mask, until the job has ended."""
        while not self.get_status().has_ended and self.time_s < duration_s:
            self.request_lease(worker_id, 8)
            for position in self.held[worker_id].copy():
                if position in self.held[worker_id]:
                    run_attempt(position, self.masks[worker_id, position])
            self.advance_time(0.1)
        return self.get_status()

    def _execute_command(self, command):
        match command:
            case commands.SendLease() if self._canary_positions:
                self.canary_masks += command.groups
            case commands.SendLease(connection_id):
                for table_mask, positions in command.groups.items():
                    keys = ((self._names[connection_id], position) for position in positions)
                    self.masks |= dict.fromkeys(keys, table_mask)
            case commands.AdmitJob(_, job_id, spec, None):
                self.last_ticket += 1
                other_tickets = [self.last_ticket] * (len(spec.tables) - 1)
                admission = Admission(ticket=self.last_ticket, other_tickets=other_tickets)
                return events.JobAdmitted(self.time_s, job_id, admission)
            case commands.OpenRun(job_id, spec):
                indexes = [TABLE_URIS.index(table.uri) for table in spec.tables]
                snapshots = [self._build_table_snapshot(job_id, index) for index in indexes]
                return events.RunOpened(self.time_s, job_id, snapshots)
            case commands.Commit(table_index=index) if index in self.unavailable_indexes:
                return self._paused_commands.append(command)
            case commands.Commit(job_id, table_index=index):
                self.commits.append(command)
                self.tables[index].apply_commit(command)
                return events.CommitFinished(self.time_s, job_id, command.errors, index)
            case commands.CompareOutputs(job_id, request_id, table_index=index):
                self.comparisons.append(command)
                is_stored = None in command.old.values()
                differences = self.differences.get(index, {}) if is_stored else {}
                return events.OutputsCompared(self.time_s, job_id, request_id, differences, index)
            case commands.ApplyVerdict():
                self.verdicts.append(command)
        return super()._execute_command(command)

    def _build_table_snapshot(self, job_id, index):
        table = self.tables[index]
        return events.RunSnapshot(
            run_id=job_id,
            input_count=self.input_count,
            epoch=1,
            outputs=table.outputs.copy(),
            errors=BitMap(table.errors),
            committed_count=table.committed_count,
            job_errors=table.job_errors.copy(),
            **self.snapshot_fields[index],
        )
