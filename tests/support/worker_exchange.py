"""Two jobs with a decoder and a model worker each, of which `RUN_ID` is the later one."""

from pyroaring import BitMap

from headrace.protocol.messages import control
from tests.support.coordinator_harness import RUN_ID, CoordinatorHarness


def finish_moves(cluster):
    """Let every worker that was told to leave its run drain and register again."""
    for worker_id, spec in cluster.specs.items():
        for leave in cluster.take_messages(worker_id, control.LeaveRun):
            cluster.send_message(worker_id, control.AnnounceDrain(leave.run_id))
            cluster.held[worker_id].clear()
            cluster.send_message(worker_id, control.Register(spec, None, BitMap()))
    cluster.advance_time(0.1)


def list_worker_ids(cluster, job_id):
    workers = cluster.machine.get_status().workers
    return {item.spec.worker_id for item in workers if item.job_id == job_id and not item.fault}


def start_two_jobs():
    cluster = CoordinatorHarness(100)
    for index, job_id in enumerate(["first", RUN_ID]):
        cluster.submit_job(job_id, table_uri=f"/{job_id}")
        cluster.connect_worker(f"decoder{index}", stage_names=["fetch", "decode"])
        cluster.connect_worker(f"model{index}", stage_names=["embed", "write"])
        cluster.advance_time(2)
    return cluster


def partition_workers(cluster):
    """Partition the workers of `RUN_ID` for 60 s, and return whether it exchanges one."""
    decoder_id, model_id = worker_ids = sorted(list_worker_ids(cluster, RUN_ID))
    for _ in range(30):
        if list_worker_ids(cluster, RUN_ID) >= set(worker_ids):
            cluster.send_heartbeat(decoder_id, unreachable_worker_ids=[model_id])
        cluster.advance_time(2, step_s=2)
        finish_moves(cluster)
    return not list_worker_ids(cluster, RUN_ID) >= set(worker_ids)


def commit_input(cluster, position):
    """Upload an output of `RUN_ID`, and wait until the reports of its partition have expired."""
    cluster.report_bundle(max(list_worker_ids(cluster, RUN_ID)), [position])
    cluster.advance_time(60, step_s=2)
