"""The shares of the scratch limit that a writer gives out."""

import queue

import pytest

from headrace.protocol.messages.rewrite import RewriteTask
from headrace.table.maintenance import rewriting
from headrace.units import KIB, MIB
from tests.support.writer_driver import EVENT_TIMEOUT_S, WriterFactory
from tests.table.test_writer import add_payload_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="spilled rows keep their share")
def test_rewrite_and_spilled_rows_share_the_scratch_limit(tmp_path, monkeypatch):
    rewrite_limits, limit_bytes = queue.SimpleQueue(), MIB
    monkeypatch.setattr(rewriting, "execute_rewrite", lambda *args: rewrite_limits.put(args[-1]))

    with WriterFactory(tmp_path) as factory:
        driver = factory.open_driver(buffer_limit_bytes=64 * KIB, scratch_limit_bytes=limit_bytes)
        add_payload_segments(driver, 0, range(55), is_whole=False)
        spilled_bytes = sum(path.stat().st_size for path in driver.scratch_directory.iterdir())
        driver.writer.start_rewrite("task", RewriteTask(paths=(), epoch=0, schema=""))

        assert spilled_bytes + rewrite_limits.get(timeout=EVENT_TIMEOUT_S) <= limit_bytes
