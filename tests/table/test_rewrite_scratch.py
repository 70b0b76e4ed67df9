"""A rewrite of a remote file that is larger than its share of the scratch limit."""

import itertools
import os
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from deltalake import DeltaTable

import headrace as hr
from headrace.protocol.messages.rewrite import RewriteTask
from headrace.storage.store import get_delta_location
from headrace.table.delta.table_store import TableStore
from headrace.table.maintenance.rewriting import execute_rewrite
from headrace.table.reading.data_files import open_file
from headrace.units import MIB

LIMIT_BYTES = 16 * MIB


def measure_open_files(directory):
    """Return the allocated bytes of this process's open files in `directory`, also deleted ones."""
    sizes = {}
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if os.readlink(link).startswith(str(directory)):
                status = link.stat()
                sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


@pytest.mark.slow
@pytest.mark.parametrize("value_count", [10_000, 500_000])
def test_rewrite_is_streamed_and_survives_a_failed_request(
    s3_uri, fault_proxy, tmp_path, value_count
):
    def generate_rows(row):
        for index in range(8_000_000 // value_count):
            yield {"values": np.random.default_rng(index).random(value_count, np.float32)}

    def merge_files(paths, *limits):
        task = RewriteTask(paths=tuple(paths), epoch=0, schema=table.schema().to_json())
        return execute_rewrite(store, tmp_path, task, *limits).file

    def drop_request(method, path, phase):
        sizes.append(measure_open_files(tmp_path))
        return method != "GET" and next(indexes) == dropped_index

    with hr.LocalCluster(1, memory="768MiB", cpus=2) as cluster:
        pipeline = hr.from_items([0]).flat_map(generate_rows).write_delta(f"{s3_uri}/table")
        cluster.client.submit(pipeline).wait()
    store = TableStore(f"{s3_uri}/table")
    url, options = get_delta_location(store.uri)
    table = DeltaTable(url, storage_options=options)
    paths = 2 * [info.path for info in store.list_objects("_data")]
    with open_file(store, merge_files(paths).path) as file:
        expected_rows = file.read()

    # The start of the upload, a part, the response to a part, and the response to the completion.
    for dropped_index in (0, 6, 9, 29):
        sizes, indexes = [], itertools.count()
        fault_proxy.on_forward = drop_request
        result = merge_files(paths, LIMIT_BYTES)

        assert max(sizes) <= LIMIT_BYTES
        assert next(indexes) > dropped_index
        assert store.stat(result.path).size_bytes == result.size_bytes
        with open_file(store, result.path) as file:
            assert file.read() == expected_rows
