"""The files of a local `--state` are private from their creation."""

import os
import stat

from headrace.coordinator.runtime.fenced_state import FencedState


def test_files_are_private_while_they_are_written(tmp_path, monkeypatch):
    modes, sync_file = set(), os.fsync

    def record_mode(descriptor):
        if stat.S_ISREG(mode := os.fstat(descriptor).st_mode):
            modes.add(stat.S_IMODE(mode))
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", record_mode)
    state = FencedState(str(tmp_path / "state"))
    state.take_over()
    state.write_values({"jobs/0000000000.msgpack": b"job"})

    assert modes == {0o600}
