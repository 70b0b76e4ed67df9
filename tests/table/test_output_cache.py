"""The files of replays are read once for all workers that have computed the same rows."""

from unittest.mock import MagicMock, Mock, call

from msgspec.structs import replace

from headrace.table.delta.table_store import TableStore
from headrace.table.replay import samples
from headrace.table.replay.samples import OutputCache
from tests.support.writer_driver import WriterDriver


def test_equal_replays_are_read_once_and_a_different_one_is_read_too(tmp_path):
    table_path = tmp_path / "table"
    driver = WriterDriver(str(table_path), tmp_path / "scratch")
    cache, values = OutputCache(TableStore(str(table_path))), []
    for attempt_id, value in enumerate([1, 1, 2]):
        driver.writer.add_segment(attempt_id, 0, "input", (), [{"value": value}], is_replay=True)
        [event] = driver.wait_for_events()
        files = replace(event.bundle.locate_output(0), file_digests=event.file_digests)
        if attempt_id == 1:
            (table_path / files.paths[0]).unlink()
        values += cache.read_output("input", files).rows["value"].to_pylist()
    driver.writer.close()

    assert values == [1, 1, 2]


def test_file_of_a_replay_is_opened_once(tmp_path, monkeypatch):
    driver = WriterDriver(str(tmp_path / "table"), tmp_path / "scratch")
    driver.writer.add_segment(0, 0, "input", (), [{"value": 1}, {"value": 2}], is_replay=True)
    [event] = driver.wait_for_events()
    driver.writer.close()
    store, opened_paths = TableStore(str(tmp_path / "table")), []
    open_reader = store.open_reader
    monkeypatch.setattr(
        store, "open_reader", lambda path: opened_paths.append(path) or open_reader(path)
    )

    output = OutputCache(store).read_output("input", event.bundle.locate_output(0))

    assert (output.row_count, output.rows["value"].to_pylist()) == (2, [1, 2])
    assert opened_paths == [event.bundle.files[0].path]


def test_small_file_of_a_replay_takes_one_request(tmp_path):
    driver = WriterDriver(str(tmp_path / "table"), tmp_path / "scratch")
    driver.writer.add_segment(0, 0, "input", (), [{"value": 1}, {"value": 2}], is_replay=True)
    [event] = driver.wait_for_events()
    driver.writer.close()
    store, files = TableStore(str(tmp_path / "table")), event.bundle.locate_output(0)
    expected = OutputCache(store).read_output("input", files)
    store.backend = Mock(wraps=store.backend)

    output = OutputCache(store).read_output(
        "input", replace(files, file_digests=event.file_digests)
    )

    assert output == expected
    assert store.backend.mock_calls == [call.read(files.paths[0])]


def test_small_file_of_a_replay_is_decoded_under_the_lock_and_requested_without(
    tmp_path, monkeypatch
):
    driver = WriterDriver(str(tmp_path / "table"), tmp_path / "scratch")
    driver.writer.add_segment(0, 0, "input", (), [{"value": 1}], is_replay=True)
    [event] = driver.wait_for_events()
    driver.writer.close()
    store, calls = TableStore(str(tmp_path / "table")), MagicMock()
    calls.read.side_effect, calls.open_file.side_effect = store.read, samples.open_file
    store.read = calls.read
    monkeypatch.setattr(samples, "open_file", calls.open_file)
    monkeypatch.setattr(samples, "COMPUTE_LOCK", calls.lock)
    files = replace(event.bundle.locate_output(0), file_digests=event.file_digests)

    samples.read_output(store, "input", files)

    names = [name for name, _, _ in calls.mock_calls]
    assert names == ["read", "lock.__enter__", "open_file", "lock.__exit__"]
