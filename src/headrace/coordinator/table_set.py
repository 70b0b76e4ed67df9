"""The tables of a run, and what concerns all of them."""

from collections.abc import Iterator

from pyroaring import BitMap

from headrace.coordinator.attribution.records import FailureRecord
from headrace.coordinator.commands import SendLease
from headrace.coordinator.commit.progress import TableProgress
from headrace.coordinator.events import RunSnapshot
from headrace.coordinator.table_run import RunServices, TableRun
from headrace.protocol.messages.control import ReportParts
from headrace.protocol.messages.parts import PartId
from headrace.protocol.stage_tree import iterate_tables


class TableSet:
    """A linear pipeline has one table. Nothing else distinguishes it."""

    def __init__(
        self,
        services: RunServices,
        snapshots: list[RunSnapshot],
        progresses: list[TableProgress],
        time_s: float,
    ) -> None:
        self._services = services
        self._tables = [
            TableRun(services, index, snapshot, progresses[index], time_s)
            for index, snapshot in enumerate(snapshots)
        ]
        services.outbox.lease_sources[snapshots[0].run_id] = self
        services.scheduler.exclude_from_copies(self.list_held_positions)

    def __getitem__(self, table_index: int) -> TableRun:
        return self._tables[table_index]

    def __iter__(self) -> Iterator[TableRun]:
        return iter(self._tables)

    @property
    def work_mask(self) -> int:
        return sum(table.has_work << table.index for table in self._tables)

    @property
    def replay_count(self) -> int:
        return sum([table.replay.is_running for table in self._tables])

    @property
    def must_reopen(self) -> bool:
        """Whether all outcomes of a table have become stale, and no other's are about to."""
        return any(table.replay.has_invalidated_table for table in self._tables) and not any(
            table.replay.is_invalidating for table in self._tables
        )

    def fill_lease(self, lease: SendLease) -> None:
        lease.groups = lease.groups or self._services.pending.group_by_mask(lease.positions)
        for table_mask, positions in lease.groups.items():
            for index in iterate_tables(table_mask):
                for position, parts in self._tables[index].parts.find_parts(positions).items():
                    lease.stored_parts[position] = lease.stored_parts.get(position, ()) + parts

    def reject_proven_inputs(self, time_s: float) -> None:
        """Give each an entry in the tables of its turn, which are all below the failing stage."""
        records_by_table: dict[int, list[FailureRecord]] = {}
        for record in self._services.failures.take_rejected_records(time_s):
            for index in iterate_tables(self._services.pending.get_mask(record.report.position)):
                records_by_table.setdefault(index, []).append(record)
        for index, records in records_by_table.items():
            self._tables[index].outcomes.reject_inputs(records)

    def add_parts(self, parts: list[PartId]) -> None:
        for table in self._tables:
            table.parts.add_parts(part for part in parts if part.table_index == table.index)

    def handle_parts(self, worker_id: str, report: ReportParts, time_s: float) -> list[int]:
        """Return the indexes of the tables that have more of the input than ever before."""
        indexes = {part.table_index for part in (*report.stored_parts, *report.rejected_parts)}
        return [i for i in sorted(indexes) if self[i].handle_parts(worker_id, report, time_s)]

    def advance_replays(self, time_s: float) -> None:
        """Advance the checks of the workers, and then the replays, which need admitted workers."""
        for table in self._tables:
            table.trials.time_s = time_s
        self._services.admissions.advance()
        for table in self._tables:
            if table.replay.is_running:
                table.replay.advance(is_complete=table.is_complete and not table.awaits_first_input)
            if not table.replay.is_running:
                table.parts.end_replay()

    def find_replay_fault(self) -> str:
        for table in self._tables:
            if fault := table.replay.fault or table.checks.fault:
                return table.name_table(fault)
        return ""

    def find_error_violation(self) -> str:
        for table in self._tables:
            if message := table.find_error_violation():
                return table.name_table(message)
        return ""

    def describe_notices(self) -> str:
        notices = (t.name_table(t.replay.notice or t.checks.notice) for t in self._tables)
        return "; ".join(filter(None, notices))

    def list_held_positions(self) -> BitMap:
        return BitMap().union(*(t.checks.probation.list_held_positions() for t in self._tables))
