"""The bounded event history of one job, which status, logs, the dashboard and metrics show."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass

from headrace.protocol.messages.job import WorkerSpec
from headrace.protocol.messages.status import (
    EventKind,
    HistoryEvent,
    InputLosses,
    JobFailures,
    JobHistory,
    LogRecord,
    WorkerLifecycle,
    WorkerRecord,
)
from headrace.storage.uri import redact_text

# The bound is per kind, so that a thousand workers that join cannot displace one store outage.
MAX_EVENTS_PER_KIND = 100
MAX_DEPARTED_WORKER_COUNT = 1000
MAX_EVENT_TEXT_LENGTH = 1000

_DEPARTURE_KINDS: dict[WorkerLifecycle, EventKind] = {
    "lost": "worker_lost",
    "drained": "worker_drained",
    "excluded": "worker_excluded",
}


@dataclass(slots=True)
class _Incident:
    event: HistoryEvent
    last_report_s: float
    timeout_s: float


class EventHistory:
    """Events, ongoing incidents and the peak memory of each worker.

    Args:
        get_time_s: Returns the Unix time of the coordinator's current event.
        emit_log: Called with a record for each event, and for the end of each incident.
        saved: The history that `--state` holds. Its incidents and workers are no longer current.
    """

    def __init__(
        self,
        get_time_s: Callable[[], float],
        emit_log: Callable[[LogRecord], None],
        saved: JobHistory | None = None,
    ) -> None:
        saved = saved or JobHistory()
        self.event_counts = Counter(saved.event_counts)
        self.repeated_count = saved.repeated_count
        self.has_uncounted_repeats = saved.has_uncounted_repeats
        self.input_losses, self.failures = saved.input_losses, saved.failures
        self.unchecked_worker_count = saved.unchecked_worker_count
        self.has_unsaved_changes = False
        self._get_time_s = get_time_s
        self._emit_log = emit_log
        self._events: dict[EventKind, deque[HistoryEvent]]
        self._events = defaultdict(lambda: deque(maxlen=MAX_EVENTS_PER_KIND))
        self._incidents: dict[tuple[EventKind, str], _Incident] = {}
        self._workers = {record.worker_id: copy(record) for record in saved.workers}
        self._departed_shares = {
            item.worker_id: _compute_peak_share(item)
            for item in saved.workers
            if item.state != "active"
        }
        for event in map(copy, saved.events):
            event.is_ongoing = False
            self._events[event.kind].append(event)

    def record_event(
        self,
        kind: EventKind,
        text: str,
        *,
        worker_id: str = "",
        stage: str = "",
        repeated_count: int | None = 0,
        age_s: float = 0.0,
    ) -> HistoryEvent:
        """Add an event that happened `age_s` ago.

        `repeated_count` is the number of started inputs that must run again, or None if unknown.
        """
        event = HistoryEvent(
            time_s=self._get_time_s() - age_s,
            kind=kind,
            text=redact_text(text)[:MAX_EVENT_TEXT_LENGTH],
            worker_id=worker_id,
            stage=stage,
            repeated_count=repeated_count,
        )
        self._events[kind].append(event)
        self.event_counts[kind] += 1
        self.repeated_count += repeated_count or 0
        self.has_uncounted_repeats |= repeated_count is None
        suffix = f"; {repeated_count} started inputs run again" if repeated_count else ""
        self._publish_change(event, event.text + suffix)
        return event

    def get_age(self, kind: EventKind) -> float:
        """Return the seconds since the first event of `kind`, which must exist."""
        return self._get_time_s() - self._events[kind][0].time_s

    def count_repeated_inputs(self, repeated_count: int) -> None:
        """Add to the total at once. The event that caused them may follow, unless the job ends."""
        self.repeated_count += repeated_count
        self.has_unsaved_changes |= repeated_count > 0

    def attribute_repeated_inputs(self, worker_id: str, repeated_count: int) -> None:
        """Show inputs that the total already has in the event in which `worker_id` left."""
        self.has_unsaved_changes = True
        for kind in ("worker_lost", "worker_drained", "worker_moved"):
            for event in reversed(self._events.get(kind, ())):
                if event.worker_id == worker_id and event.repeated_count is not None:
                    event.repeated_count += repeated_count
                    return

    def report_incident(
        self,
        kind: EventKind,
        text: str,
        *,
        stage: str = "",
        timeout_s: float = math.inf,
        repeated_count: int = 0,
        age_s: float = 0.0,
    ) -> None:
        """Start the incident of `kind` and `stage` `age_s` ago, or extend it if it is ongoing.

        It lasts until `end_incident`, or until it has not been reported for `timeout_s`. Meanwhile
        its first `text` is the job's status message. `repeated_count` is already in the total.
        """
        if (incident := self._incidents.get((kind, stage))) is None:
            event = self.record_event(kind, text, stage=stage, age_s=age_s)
            event.duration_s, event.is_ongoing = age_s, True
            incident = self._incidents[kind, stage] = _Incident(event, 0.0, timeout_s)
        incident.last_report_s = self._get_time_s()
        incident.event.repeated_count = (incident.event.repeated_count or 0) + repeated_count

    def end_incident(self, kind: EventKind, *, stage: str = "") -> None:
        """End the incident of `kind` and `stage`, if it is ongoing."""
        if incident := self._incidents.pop((kind, stage), None):
            event = incident.event
            end_s = incident.last_report_s if incident.timeout_s < math.inf else self._get_time_s()
            event.duration_s, event.is_ongoing = end_s - event.time_s, False
            self._publish_change(event, f"ended after {event.duration_s:.0f} s: {event.text}")

    def expire_incidents(self) -> None:
        time_s = self._get_time_s()
        for (kind, stage), incident in list(self._incidents.items()):
            incident.event.duration_s = time_s - incident.event.time_s
            if time_s > incident.last_report_s + incident.timeout_s:
                self.end_incident(kind, stage=stage)

    def list_incidents(self) -> list[HistoryEvent]:
        """Return the ongoing incidents."""
        return [incident.event for incident in self._incidents.values()]

    def add_worker(self, spec: WorkerSpec) -> None:
        """Record that the worker serves the job. After a takeover, that is no new event."""
        record = self._workers.get(spec.worker_id)
        if record is None:
            record = self._workers[spec.worker_id] = WorkerRecord(
                worker_id=spec.worker_id, state="active", memory_bytes=spec.memory_bytes
            )
        elif record.state == "active":
            return
        record.state = "active"
        self._departed_shares.pop(spec.worker_id, None)
        self.record_event("worker_joined", "the worker joined the job", worker_id=spec.worker_id)

    def record_unchecked_worker(self) -> None:
        self.unchecked_worker_count += 1
        self.has_unsaved_changes = True

    def list_active_workers(self) -> list[str]:
        return [key for key, record in self._workers.items() if record.state == "active"]

    def has_moved(self, worker_id: str) -> bool:
        """Return whether the worker has left for another job."""
        return worker_id in self._workers and self._workers[worker_id].state == "moved"

    def list_expected_workers(self) -> list[tuple[WorkerRecord, float]]:
        """Return each active, lost, drained or excluded worker, with the seconds since it left."""
        departure_times_s = dict.fromkeys(self.list_active_workers(), time_s := self._get_time_s())
        # By state: a worker whose event was displaced has left before this time.
        earliest_times_s: dict[WorkerLifecycle, float] = {}
        for state, kind in _DEPARTURE_KINDS.items():
            if len(events := self._events.get(kind, deque())) == MAX_EVENTS_PER_KIND:
                earliest_times_s[state] = events[0].time_s
            for event in events:
                previous_s = departure_times_s.get(event.worker_id, -math.inf)
                departure_times_s[event.worker_id] = max(previous_s, event.time_s)
        return [
            (record, max(0.0, time_s - departure_s))
            for key, record in self._workers.items()
            if (departure_s := departure_times_s.get(key, earliest_times_s.get(record.state)))
            is not None
        ]

    def set_worker_state(self, worker_id: str, state: WorkerLifecycle) -> None:
        """Record how an active worker left. Beyond the bound, the lowest peak is forgotten."""
        record = self._workers.get(worker_id)
        if record is None or record.state != "active":
            return
        record.state = state
        self.has_unsaved_changes = True
        shares = self._departed_shares
        shares[worker_id] = _compute_peak_share(record)
        if state != "finished" and len(shares) > MAX_DEPARTED_WORKER_COUNT:
            lowest_id = min(shares, key=shares.__getitem__)
            del self._workers[lowest_id], shares[lowest_id]

    def record_peak(self, worker_id: str, peak_bytes: int) -> None:
        if (record := self._workers.get(worker_id)) and peak_bytes > record.peak_bytes:
            record.peak_bytes = peak_bytes
            self.has_unsaved_changes = True

    def set_input_losses(self, losses: InputLosses | None) -> None:
        self.has_unsaved_changes |= losses != self.input_losses
        self.input_losses = losses

    def set_failures(self, failures: JobFailures | None) -> None:
        self.has_unsaved_changes |= failures != self.failures
        self.failures = failures

    def compute_peak_share(self) -> float:
        """Return the highest ratio of memory to budget on any worker."""
        return max(map(_compute_peak_share, self._workers.values()), default=0.0)

    def close(self) -> None:
        """End all incidents, and mark the workers that served the job until its end."""
        self.failures = None
        for kind, stage in list(self._incidents):
            self.end_incident(kind, stage=stage)
        for worker_id in self.list_active_workers():
            self.set_worker_state(worker_id, "finished")

    def take_snapshot(self) -> JobHistory:
        """Return a copy that another thread may read."""
        events = [copy(event) for events in self._events.values() for event in events]
        return JobHistory(
            events=sorted(events, key=lambda event: event.time_s),
            workers=list(map(copy, self._workers.values())),
            event_counts=dict(self.event_counts),
            repeated_count=self.repeated_count,
            has_uncounted_repeats=self.has_uncounted_repeats,
            input_losses=self.input_losses,
            failures=self.failures,
            unchecked_worker_count=self.unchecked_worker_count,
        )

    def _publish_change(self, event: HistoryEvent, text: str) -> None:
        self.has_unsaved_changes = True
        self._emit_log(
            LogRecord(
                worker_id=event.worker_id, stage=event.stage, text=text, event_kind=event.kind
            )
        )


def _compute_peak_share(record: WorkerRecord) -> float:
    return record.peak_bytes / max(record.memory_bytes, 1)
