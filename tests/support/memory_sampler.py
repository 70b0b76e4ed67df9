"""Measures the resident memory of a process tree from outside, without the engine's own code."""

import contextlib
import os
import re
import threading
import time
from pathlib import Path

from headrace.units import KIB, MIB

_STATUS_PATTERN = re.compile(rb"\n(?:RssAnon|RssFile|VmPTE):\s+(\d+)")
# The offset, device, inode, resident KiB and copied KiB of each mapped file but a memfd.
_MAPPING_PATTERN = re.compile(
    rb"^\w+-\w+ .... (\w+ \S+ [1-9]\d*) +/(?!memfd:).*?^Rss:\s+(\d+).*?^Anonymous:\s+(\d+)",
    re.M | re.S,
)


def list_process_tree(root_pid):
    pids = [root_pid]
    for pid in pids:
        with contextlib.suppress(OSError):
            pids += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split())
    return pids


def read_resident_bytes(pid):
    """Return the anonymous bytes, with page tables, and the file-backed bytes of a process."""
    try:
        with open(f"/proc/{pid}/status", "rb", buffering=0) as file:
            anonymous, file_backed, page_tables = map(int, _STATUS_PATTERN.findall(file.read()))
    except (OSError, ValueError):  # The process has exited.
        return 0, 0
    return (anonymous + page_tables) * KIB, file_backed * KIB


class MemorySampler:
    """Samples the tree under `root_pid` in a thread until it is closed.

    A sample is the anonymous pages and page tables of every process, the allocated size of the
    root's memfds, and each file mapping once. Pages shared by copy-on-write count in every
    process, so a sample exceeds the tree's proportional set size.

    Attributes:
        samples: The `time.time()` and the bytes of each sample.
    """

    def __init__(self, root_pid, interval_s):
        self.samples = []
        self.peak_bytes = 0
        self._root_pid = root_pid
        self._interval_s = interval_s
        self._memfd_paths = {}
        for path in Path(f"/proc/{root_pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if str(path.readlink()).startswith("/memfd:"):
                    self._memfd_paths[path.stat().st_ino] = path
        # By pid: the file-backed bytes at the last scan, and the bytes of each mapping.
        self._scans = {}
        self._file_bytes = 0
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_closed, daemon=True)
        self._thread.start()

    def get_peak(self, start_s, end_s):
        return max(size_bytes for time_s, size_bytes in self.samples if start_s <= time_s <= end_s)

    def wait_for_sample(self):
        """Wait for the pass in progress, which can outlast a short job on contended cores."""
        sample_count = len(self.samples)
        while len(self.samples) == sample_count and self._thread.is_alive():
            time.sleep(self._interval_s)

    def close(self):
        self._closed.set()
        self._thread.join()

    def _sample_until_closed(self):
        while not self._closed.wait(self._interval_s):
            sizes = self._read_sizes()
            if sum(sizes.values()) > self.peak_bytes:
                # Memory that moves between processes during one pass would be counted twice.
                sizes = {k: min(size, sizes.get(k, 0)) for k, size in self._read_sizes().items()}
            self.samples.append((time.time(), sum(sizes.values())))
            self.peak_bytes = max(self.peak_bytes, self.samples[-1][1])

    def _read_sizes(self):
        counters = {pid: read_resident_bytes(pid) for pid in list_process_tree(self._root_pid)}
        # Equal counters mean one address space: a child between vfork and exec.
        sizes = {pid: key[0] for key, pid in {key: pid for pid, key in counters.items()}.items()}
        for path in self._memfd_paths.values():
            with contextlib.suppress(OSError):
                sizes[path] = os.stat(path).st_blocks * 512
        self._scan_file_mappings({pid: file_bytes for pid, (_, file_bytes) in counters.items()})
        return sizes | {"files": self._file_bytes}

    def _scan_file_mappings(self, file_bytes_by_pid):
        scans = {}
        for pid, file_bytes in file_bytes_by_pid.items():
            scans[pid] = self._scans.get(pid, (0, {}))
            if abs(file_bytes - scans[pid][0]) > MIB:
                with contextlib.suppress(OSError):
                    found = _MAPPING_PATTERN.findall(Path(f"/proc/{pid}/smaps").read_bytes())
                    sizes = {key: (int(rss) - int(copied)) * KIB for key, rss, copied in found}
                    scans[pid] = (file_bytes, sizes)
        if scans != self._scans:
            mappings = sorted(item for _, sizes in scans.values() for item in sizes.items())
            self._scans, self._file_bytes = scans, sum(dict(mappings).values())
