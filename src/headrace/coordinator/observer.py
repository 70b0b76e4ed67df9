"""Derives a job's history from what its workers report, and from their arrivals and departures."""

import math
from collections import Counter
from dataclasses import dataclass

from headrace.coordinator.history import EventHistory
from headrace.coordinator.scheduling.intervals import (
    MAX_HEARTBEAT_INTERVAL_S,
    compute_heartbeat_interval,
)
from headrace.coordinator.silence import MIN_REPORTED_SILENCE_S, StageSilence, describe_silence
from headrace.protocol.messages.control import Heartbeat, ReturnInputs
from headrace.protocol.messages.status import EventKind, WorkerLifecycle
from headrace.protocol.transport.framing import KEEPALIVE_INTERVAL_S, MAX_PARTITIONED_INTERVALS
from headrace.protocol.transport.handshake import HANDSHAKE_TIMEOUT_S
from headrace.storage.failures import OUTAGE_NOTICE

# Above the intervals at which a continuing fault is reported again.
OUTAGE_INCIDENT_TIMEOUT_S = 6.0
NETWORK_PARTITION_INCIDENT_TIMEOUT_S = 12.0
# The last heartbeats of a dead worker can follow the report about it, but they arrive together.
PEER_LIVENESS_DELAY_S = 1.0
# A dial needs about four turns of its workers' event loops, so this delay of each makes it fail.
_MAX_HEARTBEAT_DELAY_S = HANDSHAKE_TIMEOUT_S / 4
# A dial that a worker has delayed fails and is reported within this time after the delay.
DELAYED_DIAL_TIMEOUT_S = HANDSHAKE_TIMEOUT_S + MAX_HEARTBEAT_INTERVAL_S
# Peers close their links to a lost worker. If it returns, its own ends time out within this long.
STALE_LINK_TIMEOUT_S = 1.25 * MAX_PARTITIONED_INTERVALS * KEEPALIVE_INTERVAL_S
# After a pause of the coordinator, a worker that disconnects is lost only once this has passed.
RECONNECTION_TIMEOUT_S = 10.0

_DEPARTURES: dict[WorkerLifecycle, tuple[EventKind, str]] = {
    "moved": ("worker_moved", "the worker left for another job"),
    "drained": ("worker_drained", "the worker drained and stopped"),
    "lost": ("worker_lost", "lost the connection to the worker"),
}


@dataclass(slots=True)
class _LinkFailure:
    """Failed links to one worker, which may be dead, overloaded or unreachable."""

    reporter_id: str
    repeated_count: int = 0
    # When `reporter_id` got no answer from the worker. A link that was closed has had one.
    unanswered_s: float = -math.inf
    # The worker's first heartbeat after the report.
    heartbeat_s: float = math.inf


@dataclass(slots=True)
class _Responsiveness:
    """What the heartbeats of one worker show."""

    heartbeat_s: float
    # When its latest delayed heartbeat arrived.
    delay_end_s: float = -math.inf
    # Until then, its failed links belong to a partition that has been reported.
    partition_end_s: float = -math.inf


class RunObserver:
    def __init__(self, history: EventHistory) -> None:
        self._history = history
        # By worker, as of its last heartbeat.
        self._started_counts: dict[str, int] = {}
        # By draining worker: the started inputs that it has given up.
        self._abandoned_counts: Counter[str] = Counter()
        self._link_failures: dict[str, _LinkFailure] = {}
        self._responsiveness: dict[str, _Responsiveness] = {}
        self._lost_ids: set[str] = set()
        # By worker that was lost and has returned: until when its failed links may be stale ones.
        self._stale_link_deadlines_s: dict[str, float] = {}
        # Set after a pause of the coordinator, whose workers close their connections and run on.
        self._reconnection_deadline_s = -math.inf
        # By worker that has disconnected before that deadline: the time, and its leased inputs.
        self._disconnections: dict[str, tuple[float, int]] = {}

    def record_pause(self, duration_s: float, time_s: float) -> None:
        """Record that the coordinator did not run for the `duration_s` before `time_s`."""
        text = f"the coordinator did not run for {duration_s:.0f} s"
        self._history.record_event("coordinator_paused", text, age_s=duration_s)
        self._reconnection_deadline_s = time_s + RECONNECTION_TIMEOUT_S

    def handle_tick(self, time_s: float) -> None:
        if time_s >= self._reconnection_deadline_s:
            for worker_id in list(self._disconnections):
                self._confirm_loss(worker_id, time_s)

    def record_arrival(self, worker_id: str, time_s: float, *, has_run: bool) -> None:
        """With `has_run`, the worker has reconnected and still has its attempts."""
        if has_run:
            self._disconnections.pop(worker_id, None)
        elif worker_id in self._disconnections:
            self._confirm_loss(worker_id, time_s)
        if worker_id in self._lost_ids:
            self._lost_ids.remove(worker_id)
            self._stale_link_deadlines_s[worker_id] = time_s + STALE_LINK_TIMEOUT_S
            self._responsiveness[worker_id] = _Responsiveness(time_s, delay_end_s=time_s)

    def record_heartbeat(
        self, worker_id: str, heartbeat: Heartbeat, leased_count: int, time_s: float
    ) -> None:
        """Record `heartbeat`, and remove from its logs the notices that became an incident."""
        self._history.record_peak(worker_id, heartbeat.peak_bytes)
        self._started_counts[worker_id] = max(leased_count - heartbeat.unstarted_count, 0)
        if notices := [record for record in heartbeat.logs if OUTAGE_NOTICE in record.text]:
            report_outage(self._history, f"{notices[0].text} (seen by worker {worker_id})")
            heartbeat.logs = [item for item in heartbeat.logs if OUTAGE_NOTICE not in item.text]
        elif heartbeat.is_writer_stalled or heartbeat.overdue_upload_s:
            text = f"the output store does not answer worker {worker_id}"
            if heartbeat.awaits_disk:
                text = f"the writer of worker {worker_id} is waiting for its disk or a mount"
            report_outage(self._history, text, heartbeat.overdue_upload_s)
        own = self._responsiveness.setdefault(worker_id, _Responsiveness(time_s))
        interval_s = compute_heartbeat_interval(len(self._started_counts))
        if time_s > own.heartbeat_s + interval_s + _MAX_HEARTBEAT_DELAY_S:
            own.delay_end_s = time_s
        own.heartbeat_s = time_s
        silent_ids = [] if self._has_stale_links(worker_id, time_s) else heartbeat.silent_worker_ids
        is_punctual = time_s > own.delay_end_s + DELAYED_DIAL_TIMEOUT_S
        for peer_id in heartbeat.unreachable_worker_ids + silent_ids:
            failure = self._record_link_failure(worker_id, peer_id, 0)
            if failure and is_punctual and failure.unanswered_s == -math.inf:
                failure.reporter_id, failure.unanswered_s = worker_id, time_s
                failure.heartbeat_s = math.inf
        self._check_partition(worker_id, own, time_s)

    def record_return(self, worker_id: str, message: ReturnInputs, time_s: float) -> None:
        peer_id = message.lost_worker_id
        if peer_id in self._started_counts and self._has_stale_links(worker_id, time_s):
            self._history.count_repeated_inputs(len(message.positions))
        elif peer_id:
            self._record_link_failure(worker_id, peer_id, len(message.positions))

    def record_restarts(self, worker_id: str, input_count: int, *, is_draining: bool) -> None:
        self._history.count_repeated_inputs(input_count)
        if is_draining:
            self._abandoned_counts[worker_id] += input_count

    def record_absence(self, worker_id: str, absence_s: float) -> None:
        """Record the loss of a worker that has not connected since a takeover `absence_s` ago."""
        if worker_id in self._disconnections:
            return
        self._history.set_worker_state(worker_id, "lost")
        text = "the worker did not return after the takeover; the exact time of its loss is unknown"
        self._history.record_event(
            "worker_lost", text, worker_id=worker_id, repeated_count=None, age_s=absence_s
        )

    def record_departure(
        self, worker_id: str, state: WorkerLifecycle, leased_count: int, time_s: float
    ) -> None:
        if state == "lost" and time_s < self._reconnection_deadline_s:
            self._disconnections[worker_id] = time_s, leased_count
        else:
            self._confirm_departure(worker_id, state, leased_count)

    def _confirm_loss(self, worker_id: str, time_s: float) -> None:
        disconnection_s, leased_count = self._disconnections.pop(worker_id)
        self._confirm_departure(worker_id, "lost", leased_count, time_s - disconnection_s)

    def _confirm_departure(
        self, worker_id: str, state: WorkerLifecycle, leased_count: int, age_s: float = 0.0
    ) -> None:
        repeated_count = min(self._started_counts.pop(worker_id, 0), leased_count)
        failure = self._link_failures.pop(worker_id, None)
        self._responsiveness.pop(worker_id, None)
        earlier_count = self._abandoned_counts.pop(worker_id, 0)
        earlier_count += failure.repeated_count if failure else 0
        self._history.set_worker_state(worker_id, state)
        if state == "lost":
            self._lost_ids.add(worker_id)
        if state in _DEPARTURES:
            kind, text = _DEPARTURES[state]
            event = self._history.record_event(
                kind, text, worker_id=worker_id, repeated_count=repeated_count, age_s=age_s
            )
            event.repeated_count = repeated_count + earlier_count  # The total has these already.

    def _has_stale_links(self, worker_id: str, time_s: float) -> bool:
        return time_s < self._stale_link_deadlines_s.get(worker_id, time_s)

    def _record_link_failure(
        self, worker_id: str, peer_id: str, repeated_count: int
    ) -> _LinkFailure | None:
        """Return None if `peer_id` is not in the job."""
        self._history.count_repeated_inputs(repeated_count)
        if peer_id in self._started_counts:
            failure = self._link_failures.setdefault(peer_id, _LinkFailure(worker_id))
            failure.repeated_count += repeated_count
            return failure
        if repeated_count:
            self._history.attribute_repeated_inputs(peer_id, repeated_count)
        return None

    def _check_partition(self, worker_id: str, own: _Responsiveness, time_s: float) -> None:
        """Report a worker that has not answered a peer, while both answered the coordinator."""
        if (failure := self._link_failures.get(worker_id)) is None:
            return
        failure.heartbeat_s = min(failure.heartbeat_s, time_s)
        if time_s < failure.heartbeat_s + PEER_LIVENESS_DELAY_S:
            return
        del self._link_failures[worker_id]
        is_unexplained = failure.unanswered_s > own.delay_end_s + DELAYED_DIAL_TIMEOUT_S
        if is_unexplained or time_s < own.partition_end_s:
            own.partition_end_s = time_s + NETWORK_PARTITION_INCIDENT_TIMEOUT_S
            self._history.report_incident(
                "partition",
                f"the network is partitioned: worker {failure.reporter_id} cannot reach worker "
                f"{worker_id}, although the coordinator reaches both",
                timeout_s=NETWORK_PARTITION_INCIDENT_TIMEOUT_S,
                repeated_count=failure.repeated_count,
            )


def report_outage(history: EventHistory, text: str, age_s: float = 0.0) -> None:
    history.report_incident("store_outage", text, age_s=age_s, timeout_s=OUTAGE_INCIDENT_TIMEOUT_S)


def report_silences(history: EventHistory, silences: dict[str, StageSilence]) -> None:
    """Keep an incident for each silent stage whose calls wait, unless another names the cause."""
    has_cause = any(item.kind != "stage_unresponsive" for item in history.list_incidents())
    for name, silence in silences.items():
        if has_cause or not silence.reported_s:
            history.end_incident("stage_unresponsive", stage=name)
        elif silence.is_waiting:
            text = f"{describe_silence(name, MIN_REPORTED_SILENCE_S)} or more"
            history.report_incident(
                "stage_unresponsive", text, stage=name, age_s=silence.duration_s
            )
