"""A retry may let a duplicate through a filter, which a later replay does not repeat."""

import pytest

import headrace as hr


@pytest.mark.slow
@pytest.mark.xfail(reason="it looks like another model", strict=True, raises=hr.JobFailedError)
def test_unchanged_filter_is_accepted_after_a_retry_has_kept_a_duplicate(tmp_path):
    class Deduplicator:
        def __init__(self):
            self.keys = set()

        def __call__(self, row):
            if (row["item"], row["index"]) == (0, 3) and not (tmp_path / "failed").exists():
                (tmp_path / "failed").touch()
                raise ConnectionError("transient")
            key = row["item"], row["index"] // 2
            return key not in self.keys and not self.keys.add(key)

    for input_count in (3, 6):
        rows = hr.from_items(range(input_count))
        rows = rows.flat_map(lambda row: [row | {"index": index} for index in range(6)])
        status = rows.filter(Deduplicator).write_delta(tmp_path / "table").run(cpus=1)

    assert status.committed_count == 3
