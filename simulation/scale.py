"""The coordinator's cost in a very large cluster: `python -m simulation.scale`.

Scripted workers exchange encoded messages with the production state machine in virtual time. Only
the coordinator's share is timed: decoding, deciding and encoding. Sockets, TLS, reading the
manifest and writing commits are not simulated.
"""

import itertools
import random
import resource
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field

import click
from pyroaring import BitMap

from headrace.coordinator import commands, events
from headrace.coordinator.machine import Coordinator
from headrace.coordinator.scheduling.intervals import compute_heartbeat_interval
from headrace.protocol.codec import decode_message, encode_message
from headrace.protocol.messages import control
from headrace.protocol.messages.job import InputRecord, JobSpec, TableSpec, WorkerSpec
from headrace.protocol.messages.outcome import Bundle
from headrace.protocol.messages.reports import StageCounters, StageReport
from headrace.protocol.messages.source import FileSource
from headrace.units import KIB, MIB, format_size
from simulation.scenario import build_stages

_RUN_ID = _JOB_ID = "job"
_STAGES = build_stages(["fetch", "flat_map", "model"])
_JOB = JobSpec(source=FileSource("/in"), stages=_STAGES, tables=[TableSpec(uri="/out")])
_RECORD = InputRecord(0, "clip-0123456789", "s3://bucket/clips/0123456789.mp4", bytes(100))
# Production workers lease this much work, and close bundles at this age in a long job.
_LEASE_S = 25
_BUNDLE_S = 60


@dataclass
class _Worker:
    spec: WorkerSpec
    unstarted: BitMap = field(default_factory=BitMap)
    finished: BitMap = field(default_factory=BitMap)
    is_requesting: bool = False


class ScaleSimulation:
    """Each worker finishes `worker_rate` inputs per second. The job starts 90% committed."""

    def __init__(self, worker_count: int, input_count: int, worker_rate: float) -> None:
        self._input_count = input_count
        self._worker_rate = worker_rate
        self._heartbeat_interval_s = compute_heartbeat_interval(worker_count)
        self._random = random.Random(0)
        self._tick_count = 0
        self._bundle_ids = map(str, itertools.count())
        self._workers = [_Worker(_build_worker_spec(index)) for index in range(worker_count)]
        self.outputs = BitMap()
        self.outputs.add_range(0, input_count * 9 // 10)
        # The coordinator's CPU time by type of message or event.
        self.cpu_s: defaultdict[str, float] = defaultdict(float)
        self.longest_event_s = 0.0
        self.message_count = self.lease_count = 0

    @property
    def now_s(self) -> float:
        return self._tick_count * events.TICK_INTERVAL_S

    def reset_counters(self) -> None:
        self.cpu_s.clear()
        self.longest_event_s, self.message_count, self.lease_count = 0.0, 0, 0

    def restart_coordinator(self) -> None:
        """Recover the job, register every worker and run until the first new lease."""
        start_s = time.process_time()
        record = commands.JobRecord(0, _JOB_ID, _JOB)
        self._machine = Coordinator(self.now_s, [record])
        outputs = BitMap.deserialize(self.outputs.serialize())
        self.cpu_s["recovery"] += time.process_time() - start_s
        snapshot = events.RunSnapshot(
            run_id=_RUN_ID, input_count=self._input_count, epoch=1, outputs=outputs
        )
        self._deliver_event(events.RunOpened(self.now_s, _JOB_ID, [snapshot]), "recovery")
        for index, worker in enumerate(self._workers):
            worker.is_requesting = False
            positions = worker.unstarted | worker.finished
            self._send_message(index, control.Register(worker.spec, _RUN_ID, positions))
        initial_count, deadline_s = self.lease_count, self.now_s + _LEASE_S
        while self.lease_count == initial_count:
            if self.now_s > deadline_s:
                raise click.UsageError(f"--inputs {self._input_count} ran out before the restart")
            self._run_tick()

    def run_workers(self, duration_s: float) -> None:
        for _ in range(round(duration_s / events.TICK_INTERVAL_S)):
            self._run_tick()

    def _run_tick(self) -> None:
        self._tick_count += 1
        self._deliver_event(events.Tick(self.now_s), "Tick")
        ticks_per_heartbeat = round(self._heartbeat_interval_s / events.TICK_INTERVAL_S)
        heartbeats_per_bundle = round(_BUNDLE_S / self._heartbeat_interval_s)
        heartbeat_count, phase = divmod(self._tick_count, ticks_per_heartbeat)
        for index in range(phase, len(self._workers), ticks_per_heartbeat):
            self._process_inputs(index)
            self._send_heartbeat(index)
            if (heartbeat_count + index // ticks_per_heartbeat) % heartbeats_per_bundle == 0:
                self._report_bundle(index)

    def _process_inputs(self, index: int) -> None:
        worker = self._workers[index]
        count = int(self._worker_rate * self._heartbeat_interval_s + self._random.random())
        worker.finished |= worker.unstarted[:count]
        worker.unstarted -= worker.finished
        target_count, unstarted_count = (
            max(16, int(self._worker_rate * _LEASE_S)),
            len(worker.unstarted),
        )
        if unstarted_count < 0.8 * target_count and not worker.is_requesting:
            worker.is_requesting = True
            request = control.RequestLease(_RUN_ID, target_count - unstarted_count, unstarted_count)
            self._send_message(index, request)

    def _send_heartbeat(self, index: int) -> None:
        stages = [
            StageReport(StageCounters(self.now_s, output_rows=self._tick_count)) for _ in _STAGES
        ]
        balance = self._random.random()
        stages[2].surplus_rate, stages[2].deficit_rate = (
            float(balance > 0.5),
            5.0 * (balance < 0.05),
        )
        heartbeat = control.Heartbeat(
            run_id=_RUN_ID,
            used_bytes=0,
            peak_bytes=0,
            unstarted_count=len(self._workers[index].unstarted),
            is_idle=False,
            is_writer_stalled=False,
            stages=stages,
            unreachable_worker_ids=[],
            logs=[],
        )
        self._send_message(index, heartbeat)

    def _report_bundle(self, index: int) -> None:
        worker = self._workers[index]
        positions, worker.finished = worker.finished, BitMap()
        if positions:
            bundle = Bundle(
                bundle_id=next(self._bundle_ids),
                positions=positions,
                packed_input_ids=b"",
                files=[],
                schema=None,
            )
            self._send_message(index, control.ReportBundle(_RUN_ID, bundle))

    def _send_message(self, connection_id: int, message: control.WorkerMessage) -> None:
        data, label = encode_message(message), type(message).__name__
        start_s = time.process_time()
        decoded = decode_message(data, control.WorkerMessage)
        self.cpu_s[label] += time.process_time() - start_s
        self.message_count += 1
        self._deliver_event(events.MessageReceived(self.now_s, connection_id, decoded), label)

    def _deliver_event(self, event: events.Event, label: str) -> None:
        start_s = time.process_time()
        pending = deque(self._machine.handle_event(event))
        while pending:
            match pending.popleft():
                case commands.SendMessage(_, message):
                    encode_message(message)
                    self.message_count += 1
                case commands.SendLease(connection_id, _, positions):
                    encode_message(control.GrantLease(_RUN_ID, [_RECORD] * len(positions)))
                    self._workers[connection_id].unstarted |= positions
                    self._workers[connection_id].is_requesting = False
                    self.message_count += 1
                    self.lease_count += 1
                case commands.Commit(_, bundles):
                    for bundle in bundles:
                        assert not self.outputs.intersect(bundle.positions), "exactly once"
                        self.outputs |= bundle.positions
                    pending += self._machine.handle_event(
                        events.CommitFinished(self.now_s, _JOB_ID, [])
                    )
        duration_s = time.process_time() - start_s
        self.cpu_s[label] += duration_s
        self.longest_event_s = max(self.longest_event_s, duration_s)


def _build_worker_spec(index: int) -> WorkerSpec:
    name = f"node{index}"
    return WorkerSpec(
        worker_id=name, address=name, memory_bytes=1024 * MIB, cpu_count=8, resources={"gpu": 1}
    )


@click.command(context_settings={"show_default": True})
@click.option("--workers", type=click.IntRange(1), default=10_000)
@click.option("--inputs", type=click.IntRange(1, 2**32), default=1_000_000_000)
@click.option(
    "--rate", type=click.FloatRange(0.5), default=1.5, help="Inputs per worker and second."
)
@click.option("--duration", type=click.IntRange(1), default=60, help="Virtual seconds to measure.")
def main(workers: int, inputs: int, rate: float, duration: int) -> None:
    """Measure the coordinator's steady state, after a warm-up of equal length, and a restart."""
    simulation = ScaleSimulation(workers, inputs, rate)
    simulation.restart_coordinator()
    simulation.run_workers(duration)
    simulation.reset_counters()
    initial_count = len(simulation.outputs)
    simulation.run_workers(duration)
    shares = ", ".join(f"{key} {value / duration:.3f}" for key, value in simulation.cpu_s.items())
    click.echo(f"committed inputs/s: {(len(simulation.outputs) - initial_count) / duration:,.0f}")
    click.echo(f"messages/s: {simulation.message_count / duration:,.0f}")
    click.echo(f"cores: {sum(simulation.cpu_s.values()) / duration:.3f} ({shares})")
    click.echo(f"longest event: {simulation.longest_event_s * 1000:.0f} ms")
    simulation.reset_counters()
    start_s = simulation.now_s
    simulation.restart_coordinator()
    click.echo(
        f"restart until the first lease: {sum(simulation.cpu_s.values()):.2f} s of CPU "
        f"in {simulation.now_s - start_s:.1f} virtual seconds"
    )
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * KIB
    click.echo(f"peak RSS, scripted workers included: {format_size(peak_bytes)}")


if __name__ == "__main__":
    main()
