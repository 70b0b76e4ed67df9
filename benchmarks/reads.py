"""Measure the range reader and the fetcher alone, on MinIO behind a proxy that adds latency.

    python -m benchmarks.reads --latency-ms 50 [CASE ...]

Each case runs on s3:// URIs and on presigned HTTP URLs of the same objects, and checks its bytes.
The reader has the first core, and the servers have the others. `wait_s` is the wall time outside
the consumer's own work.
"""

import argparse
import json
import os
import pickle
import random
import tempfile
import time
import zlib
from contextlib import closing
from pathlib import Path

from benchmarks.harness.cores import move_to_spare_cores, reserve_spare_cores
from benchmarks.harness.network import Link, TrafficCounter
from benchmarks.harness.object_store import route_store_through, start_object_store
from headrace.storage.backends.bucket import locate_object
from headrace.storage.fetch.fetcher import Fetcher
from headrace.storage.reader import iterate_ranges
from headrace.storage.store import open_object, open_store
from headrace.units import KIB, MIB
from tests.support.fetching import collect_batch

_PACKET_BYTES = 32 * KIB
# A core decodes a 4 Mbit/s recording at 2 frames/s at about this rate.
_DECODER_BYTES_PER_S = 10e6


def open_in_next_stage(uri):
    with open_object(uri) as file:
        return pickle.loads(pickle.dumps(file))


def read_whole(uris):
    for uri in uris:
        with open_in_next_stage(uri) as file:
            yield file.read()


def read_in_sequence(uris):
    for uri in uris:
        with open_in_next_stage(uri) as file:
            yield from iter(lambda file=file: file.read(_PACKET_BYTES), b"")


def read_by_index(uris):
    for uri in uris:
        with open_in_next_stage(uri) as file:
            offsets = range(0, file.seek(0, os.SEEK_END), _PACKET_BYTES)
            yield from iterate_ranges(file, ((offset, _PACKET_BYTES) for offset in offsets))


def fetch_objects(uris):
    with closing(Fetcher(256 * MIB)) as fetcher:
        for key, uri in enumerate(uris):
            fetcher.submit(key, uri)
        result_count = 0
        while result_count < len(uris):
            results = collect_batch(fetcher)
            result_count += len(results)
            yield from (content for _, content in results)


# The reader, the size of an object, their number, and the consumer's rate.
CASES = {
    "whole-small": (read_whole, 300_000, 20, None),
    "whole-large": (read_whole, 100_000_000, 3, None),
    "sequence-short": (read_in_sequence, 5_000_000, 4, _DECODER_BYTES_PER_S),
    "sequence-long": (read_in_sequence, 100_000_000, 1, _DECODER_BYTES_PER_S * 3),
    "sequence-fast": (read_in_sequence, 100_000_000, 3, None),
    "index-long": (read_by_index, 100_000_000, 1, _DECODER_BYTES_PER_S * 3),
    "fetch-small": (fetch_objects, 10_000, 5000, None),
    "fetch-medium": (fetch_objects, 300_000, 2000, None),
    "fetch-large": (fetch_objects, 5_000_000, 100, None),
}


def measure_case(name, uri, content, counter):
    read_objects, size_bytes, object_count, bytes_per_s = CASES[name]
    request_count, response_bytes = counter.request_count, counter.response_bytes
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    work_s = check_cpu_s = read_bytes = checksum = 0
    expected_checksum = zlib.crc32(content)
    for chunk in read_objects([uri] * object_count):
        work_start_s, check_start_s = time.monotonic(), time.thread_time()
        checksum, read_bytes = zlib.crc32(chunk, checksum), read_bytes + len(chunk)
        if read_bytes % size_bytes == 0:
            assert checksum == expected_checksum
            checksum = 0
        if bytes_per_s:
            time.sleep(len(chunk) / bytes_per_s)
        work_s += time.monotonic() - work_start_s
        check_cpu_s += time.thread_time() - check_start_s
    assert read_bytes == size_bytes * object_count
    wall_s = time.monotonic() - start_s
    return {
        "wall_s": round(wall_s, 2),
        "wait_s": round(wall_s - work_s, 2),
        "cpu_s": round(time.process_time() - start_cpu_s - check_cpu_s, 2),
        "request_count": counter.request_count - request_count,
        "byte_ratio": round((counter.response_bytes - response_bytes) / read_bytes, 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--latency-ms", type=float, default=50)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    reader_cores = reserve_spare_cores(cores, 1, len(cores) - 1)
    move_to_spare_cores()
    with tempfile.TemporaryDirectory() as directory, start_object_store(Path(directory)) as root:
        contents = {CASES[name][1]: b"" for name in arguments.cases}
        for size_bytes in contents:
            contents[size_bytes] = random.randbytes(size_bytes)
            open_store(root).put(str(size_bytes), contents[size_bytes])
        counter = TrafficCounter(root.removeprefix("s3:/"))
        with route_store_through(Link(arguments.latency_ms), counter):
            os.sched_setaffinity(0, reader_cores)
            for name in arguments.cases:
                bucket, key = locate_object(uri := f"{root}/{CASES[name][1]}")
                for scheme, location in {"s3": uri, "http": bucket.sign_url(key)}.items():
                    open_object(location).close()  # Imports and the first connection.
                    figures = measure_case(name, location, contents[CASES[name][1]], counter)
                    print(json.dumps({"case": name, "scheme": scheme, **figures}), flush=True)


if __name__ == "__main__":
    main()
