"""Which stored parts a new run takes over, and which it deletes."""

import headrace as hr
from headrace.coordinator.runtime.part_directory import PartDirectory
from headrace.protocol.messages.job import InputRecord
from headrace.protocol.messages.parts import PartId
from headrace.table.delta.table_store import TableStore
from headrace.table.writing.part_names import build_part_path, compute_input_key, list_parts


def build_part(input_id, position=0):
    return PartId(position, compute_input_key(input_id), "b" * 32, 0, 1)


def test_lease_claims_the_parts_of_its_job_and_ids_and_an_idle_job_deletes_all(tmp_path):
    store = TableStore(str(tmp_path))
    for job_id, input_id in [("job", "a"), ("job", "finished"), ("other", "b")]:
        store.put(build_part_path(job_id, build_part(input_id)), b"rows")
    pipeline = hr.read_files("/inbox").fetch().decode_video().write_delta(tmp_path)
    directory = PartDirectory(store, "job", 0, pipeline.build_job_spec())
    records = [InputRecord(7, "a", "", b""), InputRecord(8, "b", "", b"")]

    directory.load_parts()
    assert directory.claim_parts(records) == [build_part("a", 7)]
    assert directory.claim_parts(records) == []
    store.put(build_part_path("job", build_part("late")), b"rows")
    directory.delete_earlier_parts()

    assert [record.stored_parts for record in records] == [(build_part("a", 7),), ()]
    expected_parts = {("other", build_part("b"))}
    assert {(item.job_id, item.part) for item in list_parts(store)} == expected_parts
