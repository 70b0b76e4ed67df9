"""A worker tells its writer whether parts can conflict, and retries with those that do not."""

import pytest

from headrace.protocol.messages.control import GrantLease
from headrace.protocol.messages.executor import PartsRejected, RunTask, SetPartScope
from headrace.protocol.messages.job import InputRecord, StageSpec
from headrace.protocol.messages.parts import PartId, RejectedParts
from tests.support.worker_driver import WorkerDriver

DECODER = {"kind": "flat_map", "is_splittable": True}
USER_FILTER = {"kind": "filter", "observes_files": True}


@pytest.mark.parametrize(
    ("stage_fields", "expected"),
    [
        ([DECODER, {"kind": "map_batches", "observes_files": True}], False),
        ([USER_FILTER, DECODER], False),
        ([DECODER, USER_FILTER], True),
        ([DECODER, {"kind": "flat_map", "observes_files": True}], True),
        ([DECODER | {"observes_files": True}], True),
    ],
)
def test_parts_conflict_only_behind_a_filter_or_flat_map_of_the_user(stage_fields, expected):
    stages = [StageSpec(name=f"stage{i}", **fields) for i, fields in enumerate(stage_fields)]
    worker = WorkerDriver([*stages, StageSpec(name="write", kind="write")], ["write"])

    worker.transfer_rows(worker.offer_rows(len(stages), 64), 1, 0, path=(0,))
    worker.advance_time(0.6)

    assert worker.list_messages(SetPartScope)[-1].may_remember_rows == expected


@pytest.mark.parametrize("is_conflict", [False, True])
def test_retry_keeps_the_remaining_parts_after_several_conflicts(is_conflict):
    decoder = StageSpec(name="decode", resources={"model": 1}, **DECODER)
    worker = WorkerDriver([decoder, StageSpec(name="write", kind="write")], ["decode", "write"])
    parts = tuple(PartId(0, "key", "digest", start, start + 1) for start in range(3))
    worker.send_event(GrantLease("run", [InputRecord(0, "input", "", b"row", stored_parts=parts)]))
    worker.advance_time(0.6)

    for part in parts[:2]:
        attempt_id = worker.list_messages(RunTask)[-1].segments[0].attempt_id
        result = RejectedParts((part,), is_conflict=is_conflict)
        worker.send_executor_message("decode", PartsRejected(attempt_id, result))
        worker.finish_task("decode")
        worker.advance_time(0.6)

    options = (worker.list_messages(RunTask)[-1].split_options or {}).values()
    assert [item.stored_parts for item in options] == ([parts[2:]] if is_conflict else [])
