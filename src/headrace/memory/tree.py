"""The memory and CPU accounting of one executor and its descendants."""

import contextlib
import os
import signal
import time
from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple

from headrace.memory.demand import (
    DemandKind,
    compute_demand,
    describe_file_mapping,
    is_large_file_mapping,
)
from headrace.memory.gate import GateListener, Notification, Syscall
from headrace.memory.ledger import GROWTH_STEP_BYTES
from headrace.memory.mappings import Extent, get_extent
from headrace.memory.monitor import MemoryMonitor
from headrace.memory.opens import is_only_observed
from headrace.memory.process import Grant, TrackedProcess, compute_upper_bound
from headrace.memory.procfs import Mapping, list_process_tree, read_process_id, read_thread_stat
from headrace.memory.reclaim import RECLAIM_SIGNAL
from headrace.memory.residency import ResidentMeter
from headrace.memory.sparse import SparseReservations
from headrace.memory.tmpfs import TmpfsFiles, list_tmpfs_links
from headrace.units import MIB

Activity = Literal["running", "sleeping", "stopped"]
# A thread stack or a fork is "sparse", and a mapping of a data file is "file".
AllocationKind = Literal["heap", "sparse", "file"]

_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The kernel may refuse a larger change of the program break, so the next call looks it up again.
_RELIABLE_BRK_BYTES = 64 * MIB
_MAX_NICENESS = 19
_GROWTH_REQUEST_ID = -1  # The ids of the kernel are unsigned.


class AllocationRequest(NamedTuple):
    request_id: int
    size_bytes: int
    kind: AllocationKind = "heap"
    # The size of the library that the tree has mapped since its previous request. The dynamic
    # loader requests a library's writable segment before it touches the other pages.
    library_bytes: int = 0


class _SuspendedCall(NamedTuple):
    pid: int
    thread_id: int
    kind: DemandKind
    size_bytes: int
    since_s: float
    extent: Extent | None = None
    is_stack: bool = False

    @property
    def is_sparse(self) -> bool:
        return self.is_stack or self.kind is DemandKind.FORK


class ProcessTree:
    """The process `pid` and its descendants. Use it from one thread; no method blocks.

    A tree is charged for its writable address space, which grows only through the gate. After
    `overcommit`, its thread stacks and the copies that its forks could make are charged by use.
    Without a gate, everything is. Such pages, like those of tmpfs files, appear without a system
    call that could wait, so `sample_growth` makes the request afterwards.

    Attributes:
        gate_fd: Readable when `receive_request` has work to do. None without a gate.
        cpu_s: The CPU time of all its processes, as of `sample_activity`.
        is_overrunning: Whether it has grown although it is stopped, which one long system call can.
    """

    def __init__(self, pid: int, listener: GateListener | None, monitor: MemoryMonitor) -> None:
        self.pid = pid
        self.gate_fd = listener.fileno() if listener else None
        self.cpu_s = 0.0
        self.is_overrunning = False
        self._meter: ResidentMeter | None = None
        self._tmpfs_files = TmpfsFiles(monitor.arena_id)
        # The charge that its requests so far account for.
        self._requested_bytes = 0
        self._has_growth_request = self._is_suspended = self._has_low_priority = False
        self._listener = listener
        self._monitor = monitor
        self._snapshot = monitor.get_snapshot(pid)
        self._processes: dict[int, TrackedProcess] = {}
        self._suspended_calls: dict[int, _SuspendedCall] = {}
        # The completion time and size of shared mappings that are newer than the snapshot.
        self._recent_mappings: list[tuple[float, int]] = []
        self._expected_shared_bytes = self._tmpfs_bytes = 0
        self._library_bytes = 0
        self._track_processes([pid])
        monitor.executor_pids.add(pid)
        monitor.request_poll()

    @property
    def needs_sampling(self) -> bool:
        """Whether `sample_growth` must be called every few milliseconds."""
        return bool(self._meter or self._tmpfs_files) or any(
            process.get_pending_bytes(DemandKind.TMPFS) for process in self._processes.values()
        )

    def overcommit(self) -> None:
        """Charge sparse reservations by use from now on, and request one step for each new one."""
        if self._meter is None:
            self._refresh_processes()
            anonymous_bytes = sum(process.anonymous_bytes for process in self._processes.values())
            self._meter = ResidentMeter(self.pid, anonymous_bytes)
            self._requested_bytes = self.measure_heap()

    def sample_growth(self) -> AllocationRequest | None:
        """Return a request if the tree has grown without passing the gate.

        Follow it with `grant_request` or `suspend`.
        """
        heap_bytes = self.measure_heap()
        has_grown = heap_bytes >= self._requested_bytes + GROWTH_STEP_BYTES
        if has_grown or heap_bytes < self._requested_bytes:
            self._requested_bytes = heap_bytes
        self.is_overrunning = has_grown and self._is_suspended
        if self.is_overrunning:  # Another program may have sent SIGCONT.
            self.suspend()
        if not has_grown or self._has_growth_request:
            return None
        self._has_growth_request = True
        return AllocationRequest(_GROWTH_REQUEST_ID, GROWTH_STEP_BYTES)

    def suspend(self) -> None:
        """Stop all processes until the request of `sample_growth` is granted, unless it was."""
        if self._has_growth_request:
            self._is_suspended = True
            self._send_signal(signal.SIGSTOP)

    def receive_request(self) -> AllocationRequest | None:
        """Handle one event of `gate_fd`, and return it if it is a call that needs memory.

        The calling thread stays suspended until `grant_request` or `kill`. Each thread of the
        tree can have one request outstanding.
        """
        notification = self.receive_notification()
        return notification and self.inspect_notification(notification)

    def receive_notification(self) -> Notification | None:
        """The first half of `receive_request`, for a caller that also observes opens."""
        return self._listener.receive_notification() if self._listener else None

    def inspect_notification(self, notification: Notification) -> AllocationRequest | None:
        """The second half: resume the call, unless it needs memory."""
        if not self._listener:
            return None
        if is_only_observed(notification):
            self._listener.resume_call(notification.request_id)
            return None
        try:
            call = self._inspect_call(notification)
        except (OSError, OverflowError):  # The caller was killed, or an argument is invalid.
            call = None
        if is_large_file_mapping(notification) and not (call and call.extent):
            self._monitor.request_poll()
        if call is None or call.size_bytes <= 0:
            self._listener.resume_call(notification.request_id)
            return None
        self._suspended_calls[notification.request_id] = call
        if call.extent and call.extent in self._monitor.reservations:
            self.grant_request(notification.request_id)
            return None
        library_bytes, self._library_bytes = self._library_bytes, 0
        kind: AllocationKind = "file" if call.extent else "sparse" if call.is_sparse else "heap"
        size_bytes = call.size_bytes
        if self._meter and call.is_sparse:
            size_bytes = min(size_bytes, GROWTH_STEP_BYTES)
        return AllocationRequest(notification.request_id, size_bytes, kind, library_bytes)

    def is_mapping_request(self, request_id: int) -> bool:
        call = self._suspended_calls.get(request_id)
        return call is not None and call.extent is not None

    def list_reserved_requests(self) -> list[int]:
        """Return the ids of the waiting mappings whose extent another process has reserved."""
        return [
            request_id
            for request_id, call in self._suspended_calls.items()
            if call.extent and call.extent in self._monitor.reservations
        ]

    def grant_request(self, request_id: int) -> None:
        """Resume a request. From now on, `measure_heap` or a reservation includes its size."""
        if request_id == _GROWTH_REQUEST_ID:
            if self._is_suspended:
                self._send_signal(signal.SIGCONT)
            self._has_growth_request = self._is_suspended = self.is_overrunning = False
            return
        call = self._suspended_calls.pop(request_id)
        if not (call.extent or (self._meter and call.is_sparse)):
            self._requested_bytes += call.size_bytes
        if process := self._processes.get(call.pid):
            if call.kind is DemandKind.SHARED:
                self._expected_shared_bytes = self._get_shared_bound() + call.size_bytes
            if call.is_stack:
                process.sparse.add_stack(call.size_bytes)
            process.add_grant(call.thread_id, call.kind, call.size_bytes, call.extent)
        if self._listener:
            self._listener.resume_call(request_id)

    def measure_heap(self) -> int:
        """Return an upper bound on the bytes that the tree can touch without another request.

        The arena and file-backed pages are excluded, and so are the untouched pages of whatever is
        charged by use.
        """
        self._refresh_processes()
        processes = self._processes.values()
        tmpfs_bytes = self._tmpfs_files.measure_unmapped(self._snapshot.shared_sizes)
        self._tmpfs_bytes = tmpfs_bytes
        shared_bytes = self._get_shared_bound()
        # A semaphore is a tmpfs file too. The slack covers a file until it has grown by one step.
        if self._meter or tmpfs_bytes >= GROWTH_STEP_BYTES:
            self._monitor.ungated_pids.add(self.pid)
        else:
            self._monitor.ungated_pids.discard(self.pid)
        if self._meter and self.gate_fd is None:
            return self._meter.measure_resident(processes, shared_bytes) + tmpfs_bytes
        if self._meter:
            private_bytes = self._meter.measure_resident(processes, mapped_bytes=0)
            private_bytes += sum(p.untouched_bytes - p.sparse.size_bytes for p in processes)
            return private_bytes + shared_bytes + tmpfs_bytes
        data_bytes = protected_bytes = 0
        for process in processes:
            data_bytes += process.get_data_bound() + process.get_pending_bytes(DemandKind.FORK)
            protected_bytes += max(0, process.anonymous_bytes - process.data_bytes)
        protected_bytes = max(protected_bytes, self._snapshot.protected_bytes)
        return data_bytes + protected_bytes + shared_bytes + tmpfs_bytes

    def estimate_sparse(self) -> int:
        """Return how much `overcommit` could take off the last charge and the waiting requests."""
        if self._meter or not self._processes:
            return 0
        resident_sizes = [process.anonymous_bytes for process in self._processes.values()]
        # All other processes may share the pages of the largest one.
        sparse_bytes = sum(resident_sizes) - max(resident_sizes)
        sparse_bytes += sum(process.sparse.size_bytes for process in self._processes.values())
        calls = self._suspended_calls.values()
        return sparse_bytes + sum(call.size_bytes for call in calls if call.is_sparse)

    def convert_heap(self, data_bytes: int) -> int:
        """Return the charge for `data_bytes` of address space that the executor has reported."""
        if not self._meter or not (process := self._processes.get(self.pid)):
            return data_bytes
        process.refresh_counters()
        free_bytes = process.untouched_bytes if self.gate_fd is None else process.sparse.size_bytes
        return max(1, data_bytes - free_bytes)

    def get_mapped_bytes(self) -> int:
        """Return the size of the tree's reserved file mappings, as of `measure_heap`."""
        return sum(process.mapped_files.size_bytes for process in self._processes.values())

    def get_external_bytes(self) -> int:
        """Return the size of children, shared mappings and tmpfs files, as of `measure_heap`."""
        child_bytes = sum(p.data_bytes for p in self._processes.values() if p.pid != self.pid)
        return child_bytes + self._get_shared_bound() + self._tmpfs_bytes

    def poll_if_stale(self) -> bool:
        """Return whether the charges may include memory that is free, until a poll or a scan."""
        monitor = self._monitor
        call = next(iter(self._suspended_calls.values()), None)
        is_waiting = call is not None or self._is_suspended
        has_old_mappings = self._get_shared_bound() > 0 and (
            call.since_s > self._snapshot.started_s if call else bool(self._recent_mappings)
        )
        has_old_pages = self.pid in monitor.unpolled_bytes or monitor.includes_closed_trees()
        if has_old_pages or (is_waiting and has_old_mappings):
            return True
        return is_waiting and self._meter is not None and self._meter.scan_if_stale()

    def sample_activity(self) -> Activity:
        """Return "stopped" if the executor is paused, "running" if a main thread is runnable."""
        stats = {}
        for pid, process in self._processes.items():
            with contextlib.suppress(ProcessLookupError):
                stats[pid] = process.read_stat()
        cpu_s = sum(stat.cpu_ticks for stat in stats.values()) / _TICKS_PER_SECOND
        self.cpu_s = max(self.cpu_s, cpu_s)
        if self.pid in stats and stats[self.pid].state in "Tt":
            return "stopped"
        is_running = any(stat.state == "R" for stat in stats.values())
        for thread_id in self._list_threads() if self._has_low_priority and not is_running else ():
            with contextlib.suppress(OSError):
                is_running |= read_thread_stat(thread_id).state == "R"
        return "running" if is_running else "sleeping"

    def lower_priority(self) -> None:
        """Give all threads the lowest priority. From then on, any of them counts as running."""
        self._has_low_priority = True
        for thread_id in self._list_threads():
            with contextlib.suppress(OSError):
                os.setpriority(os.PRIO_PROCESS, thread_id, _MAX_NICENESS)

    def has_live_processes(self) -> bool:
        self._refresh_processes()
        return any(process.refresh_counters() for process in self._processes.values())

    def kill(self) -> None:
        """Send SIGKILL to every known process. The fork server kills any that remain."""
        self._send_signal(signal.SIGKILL)

    def close(self) -> None:
        """Kill the tree, whose allocations would fail without a listener, and close `gate_fd`."""
        self.kill()
        self._monitor.executor_pids.discard(self.pid)
        self._monitor.ungated_pids.discard(self.pid)
        self._monitor.unpolled_bytes.pop(self.pid, None)
        self._monitor.request_poll()
        while self._processes:
            self._processes.popitem()[1].close()
        if self._listener:
            self._listener.close()
        self._listener = None

    def _list_threads(self) -> list[int]:
        thread_ids: list[int] = []
        for process in self._processes.values():
            with contextlib.suppress(OSError):
                process.read_stat()  # Fails if the pid was released for reuse.
                thread_ids += map(int, os.listdir(f"/proc/{process.pid}/task"))
        return thread_ids

    def _send_signal(self, signal_number: int) -> None:
        for process in self._processes.values():
            with contextlib.suppress(ProcessLookupError):
                process.read_stat()  # Fails if the pid was released for reuse.
                os.kill(process.pid, signal_number)

    def _inspect_call(self, notification: Notification) -> _SuspendedCall:
        thread_id = notification.thread_id
        pid = thread_id if thread_id in self._processes else read_process_id(thread_id)
        process = self._track_process(pid)
        if previous_grant := process.pop_grant(thread_id):
            self._complete_grant(process, previous_grant)
        process.refresh_counters()
        process.refresh_mapped_files()
        kind, size_bytes = compute_demand(
            notification, data_bytes=process.get_data_bound(), program_break=process.program_break
        )
        if notification.syscall is Syscall.BRK:
            # A new program starts with brk(0), and has none of the previous one's mappings.
            if not (new_break := notification.arguments[0]):
                process.sparse = SparseReservations()
            is_reliable = new_break != 0 and abs(size_bytes) <= _RELIABLE_BRK_BYTES
            process.program_break = new_break if is_reliable else None
        is_stack = process.sparse.is_stack_allocation(notification)
        call = _SuspendedCall(pid, thread_id, kind, size_bytes, time.monotonic(), is_stack=is_stack)
        mapping = describe_file_mapping(notification)
        if not mapping and is_large_file_mapping(notification):
            self._library_bytes = max(self._library_bytes, notification.arguments[1])
        return self._inspect_file_mapping(call, mapping) if mapping else call

    def _inspect_file_mapping(self, call: _SuspendedCall, mapping: Mapping) -> _SuspendedCall:
        reservations, extent = self._monitor.reservations, get_extent(mapping)
        self._monitor.has_file_mappings = True
        if mapping.is_shared_memory:
            return call._replace(kind=DemandKind.SHARED, size_bytes=mapping.size_bytes)
        if reservations.needs_reservation(mapping):
            return call._replace(kind=DemandKind.FILE, size_bytes=mapping.size_bytes, extent=extent)
        if mapping.is_data:
            # safetensors maps a file read-only, and then again as heap memory for torch.
            self._processes[call.pid].mapped_files.discard_extents({extent})
        elif reservations.exceeds_limit(mapping):
            os.kill(call.pid, RECLAIM_SIGNAL)
        return call

    def _complete_grant(self, process: TrackedProcess, grant: Grant) -> None:
        """Move the charge of a call that has returned to whatever accounts for it from now on."""
        if grant.kind is DemandKind.FORK:
            # If the parent has exited, the executor has adopted the child.
            pids = grant.find_new_children() or list_process_tree(self.pid)
            self._track_processes(pids, inherited_extents=process.mapped_files.extents)
        elif grant.kind is DemandKind.SHARED:
            self._recent_mappings.append((time.monotonic(), grant.size_bytes))
            self._monitor.request_poll()
        elif grant.kind is DemandKind.TMPFS:
            self._find_tmpfs_files(process)

    def _find_tmpfs_files(self, process: TrackedProcess) -> None:
        self._tmpfs_files.add_links(list_tmpfs_links(process.pid, self._monitor.arena_id))

    def _refresh_processes(self) -> None:
        snapshot = self._monitor.get_snapshot(self.pid)
        if snapshot is not self._snapshot:
            self._snapshot = snapshot
            self._track_processes(snapshot.pids)
            self._tmpfs_files.add_links(snapshot.tmpfs_links)
            self._recent_mappings = [
                mapping for mapping in self._recent_mappings if mapping[0] >= snapshot.started_s
            ]
        for process in list(self._processes.values()):
            grants = process.pop_completed_grants()
            # The counters of an exiting process read zero before its pages are free, so the
            # executor keeps its last charge.
            if has_exited := not process.refresh_counters() and process.pid != self.pid:
                grants += process.pop_all_grants()
            for grant in grants:
                self._complete_grant(process, grant)
            if has_exited:
                self._processes.pop(process.pid).close()
                continue
            process.refresh_mapped_files()
            # A thread that only writes to its new file gives no evidence that the call returned.
            if process.get_pending_bytes(DemandKind.TMPFS):
                self._find_tmpfs_files(process)
        self._publish_file_growth()

    def _publish_file_growth(self) -> None:
        monitor, snapshot = self._monitor, self._snapshot
        growth_sizes = [
            process.measure_file_growth(monitor.get_polled_file_bytes(pid), snapshot.started_s)
            for pid, process in self._processes.items()
            # Polls omit a child between vfork and exec.
            if pid in snapshot.pids or process.tracked_since_s > snapshot.started_s
        ]
        monitor.unpolled_bytes.pop(self.pid, None)
        if any(growth_sizes):
            monitor.unpolled_bytes[self.pid] = sum(max(0, size) for size in growth_sizes)
            monitor.request_poll()

    def _get_shared_bound(self) -> int:
        polled_bytes = sum(self._snapshot.shared_sizes.values())
        if not self._expected_shared_bytes:
            return polled_bytes
        pending_bytes = sum(size_bytes for _, size_bytes in self._recent_mappings)
        for process in self._processes.values():
            pending_bytes += process.get_pending_bytes(DemandKind.SHARED)
        return compute_upper_bound(polled_bytes, pending_bytes, self._expected_shared_bytes)

    def _track_process(self, pid: int) -> TrackedProcess:
        if pid not in self._processes:
            process = self._processes[pid] = TrackedProcess(pid, self._monitor.reservations)
            process.refresh_counters()
            if pid != self.pid:  # It has made no request yet, so all that it has is inherited.
                process.sparse.inherit(process.untouched_bytes)
            if self._is_suspended:  # It was forked while the others were being stopped.
                os.kill(pid, signal.SIGSTOP)
        return self._processes[pid]

    def _track_processes(
        self, pids: Iterable[int], inherited_extents: Collection[Extent] = ()
    ) -> None:
        for pid in pids:
            with contextlib.suppress(OSError):
                process = self._track_process(pid)
                for extent in inherited_extents:
                    process.mapped_files.add_extent(extent)
