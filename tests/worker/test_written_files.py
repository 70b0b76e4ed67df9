"""The record of the files that a worker's stages have written."""

import time

from headrace.worker.observation.file_reader import Stamp
from headrace.worker.observation.written_files import WrittenFiles, derive_append_ids


def take_stamp():
    return Stamp(0, 0, 1, time.time_ns(), 0)


def test_evicted_write_is_attributed_only_to_an_attempt_that_was_running():
    files = WrittenFiles(is_gated=True)
    files.add_attempts([1])
    early_stamp = take_stamp()
    assert not files.may_have_missed_write(early_stamp, [1])

    for file_id in range(100_000):
        files.add_file((file_id,))
    time.sleep(0.05)
    files.add_attempts([1, 2])

    assert (files.has_file((0,)), files.has_file((99_999,))) == (False, True)
    assert files.may_have_missed_write(early_stamp, [1])
    assert not files.may_have_missed_write(early_stamp, [2])
    assert not files.may_have_missed_write(take_stamp(), [1])


def test_open_for_appending_makes_only_later_versions_of_that_inode_own():
    files, file_ids, stamp = WrittenFiles(is_gated=True), (1, 2), Stamp(0, 7, 1, 1, 1)
    files.add_file(derive_append_ids(file_ids, stamp))

    stamps = [stamp, stamp._replace(device=1), Stamp(0, 8, 2, 2, 2), Stamp(0, 7, 2, 2, 2)]
    versions = [file_ids + derive_append_ids(file_ids, item) for item in stamps]

    assert list(map(files.has_version, versions)) == [False, False, False, True]
