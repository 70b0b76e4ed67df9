"""Full and one-way partitions between workers, the coordinator and the store, with TLS."""

import time

import pytest

import headrace as hr
from tests.support.fault_cluster import STORE, TIMEOUT_S

ONE_WAY = [pytest.param(name, marks=pytest.mark.slow) for name in ("outbound", "inbound")]
parametrize_direction = pytest.mark.parametrize("direction", ["both", *ONE_WAY])


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(is_proxied=True)


@pytest.fixture
def s3_cluster(s3_uri, minio, create_cluster):
    return create_cluster(s3_uri=s3_uri, store_endpoint=minio.endpoint, is_proxied=True)


def partition_nodes(cluster, node, others, direction):
    """Block the traffic between `node` and `others`, and wait until that has delayed some."""
    pairs = [(node, other) for other in others if direction != "inbound"]
    pairs += [(other, node) for other in others if direction != "outbound"]
    directions = [cluster.block_traffic(*pair) for pair in pairs]
    cluster.wait_until(lambda: any(blocked.blocked_count for blocked in directions))


@pytest.mark.slow
@parametrize_direction
def test_worker_rejoins_after_a_partition_from_the_coordinator(cluster, direction):
    worker, _ = cluster.add_workers(2)
    cluster.start_job()
    partition_nodes(cluster, worker, [cluster.coordinator], direction)
    cluster.wait_for_worker_count(1)
    cluster.wait_for_progress()
    cluster.heal_partitions()
    cluster.wait_for_worker_count(2)
    cluster.wait_for_progress([worker])
    cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
@pytest.mark.parametrize("group_index", range(3))
def test_job_finishes_while_a_worker_reaches_only_its_peers(cluster, direction, group_index):
    groups = [cluster.add_workers(2, stages) for stages in ("fetch,decode", "embed", "write")]
    cluster.start_job()
    partition_nodes(cluster, groups[group_index][0], [cluster.coordinator], direction)
    cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
def test_job_finishes_while_two_workers_reach_only_the_coordinator(cluster, direction):
    producer = cluster.add_worker("fetch,decode,write")
    consumer, _ = cluster.add_workers(2, "embed")
    cluster.start_job()
    partition_nodes(cluster, producer, [consumer], direction)
    cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
@pytest.mark.parametrize("group_indexes", [(0, 1), (1, 2)], ids=["embed", "write"])
def test_job_finishes_while_a_worker_reaches_no_worker_of_a_stage(
    cluster, direction, group_indexes
):
    groups = [cluster.add_workers(2, stages) for stages in ("fetch,decode", "embed", "write")]
    cluster.start_job()
    upstream_workers, (worker, _) = (groups[index] for index in group_indexes)
    partition_nodes(cluster, worker, upstream_workers, direction)
    cluster.finish_job()


@pytest.mark.slow
def test_job_finishes_while_two_workers_reach_no_worker_of_their_next_stage(cluster):
    writer = cluster.add_worker("write")
    cluster.add_worker("fetch")
    decoder, _ = cluster.add_workers(2, "decode")
    models = cluster.add_workers(2, "embed")
    cluster.start_job()
    partition_nodes(cluster, models[0], [writer], "both")
    partition_nodes(cluster, decoder, models, "both")
    cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
def test_job_waits_while_its_only_producer_and_consumer_are_partitioned(cluster, direction):
    producer, consumer = cluster.add_worker("fetch,decode"), cluster.add_worker("embed,write")
    cluster.start_job()
    partition_nodes(cluster, producer, [consumer], direction)
    time.sleep(30)
    cluster.heal_partitions()
    cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
def test_job_finishes_while_a_worker_is_partitioned_from_the_store(s3_cluster, direction):
    worker, _ = s3_cluster.add_workers(2)
    s3_cluster.start_job()
    partition_nodes(s3_cluster, worker, [STORE], direction)
    s3_cluster.finish_job()


@pytest.mark.slow
def test_job_finishes_while_a_shared_writer_is_partitioned_from_the_store(s3_cluster):
    s3_cluster.add_worker("fetch,decode,embed")
    writer = s3_cluster.add_worker("write")
    s3_cluster.start_job()
    s3_cluster.add_worker("write").start_process()
    partition_nodes(s3_cluster, writer, [STORE], "both")
    s3_cluster.finish_job()


@pytest.mark.slow
@parametrize_direction
def test_coordinator_commits_after_a_partition_from_the_store(s3_cluster, direction):
    s3_cluster.add_workers(2)
    s3_cluster.start_job()
    partition_nodes(s3_cluster, s3_cluster.coordinator, [STORE], direction)
    # A request times out after 30 s, so the store receives both it and its retry.
    time.sleep(40)
    s3_cluster.heal_partitions()
    s3_cluster.finish_job()


@pytest.mark.slow
def test_random_mix_of_faults(s3_uri, minio, create_cluster):
    cluster = create_cluster(
        input_count=3000, s3_uri=s3_uri, store_endpoint=minio.endpoint, is_proxied=True
    )
    cluster.corrupt_inputs(50)
    for stages in (None, None, "fetch,decode", "embed", "embed,write"):
        cluster.add_worker(stages)
    cluster.start_job()
    for _ in range(12):
        for node in cluster.random.sample(cluster.nodes, 2):
            cluster.random.choice([node.kill_processes, node.pause_processes])()
        for _ in range(4):
            cluster.block_traffic(*cluster.random.sample([*cluster.nodes, STORE], 2))
        time.sleep(cluster.random.uniform(0, 9))
        cluster.heal_partitions()
        cluster.start_nodes()
        for node in cluster.nodes:
            node.resume_processes()
        time.sleep(cluster.random.uniform(0, 4))
    cluster.finish_job()


@pytest.mark.slow
def test_inputs_without_rows_finish_if_each_worker_reaches_only_the_next(create_cluster):
    cluster = create_cluster(input_count=200, is_proxied=True)
    cluster.row_counts[::4] = [0] * 50
    decoder, _, writer = map(cluster.add_worker, ("fetch,decode", "embed", "write"))
    cluster.block_traffic(decoder, writer)
    cluster.block_traffic(writer, decoder)
    cluster.submit_job()
    cluster.finish_job()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "max_concurrency"),
    [
        pytest.param(("a,b,c", "b,c", "write"), None, id="fused_stages"),
        pytest.param(("a,b,c", "c", "write"), 1, id="only_share"),
        pytest.param(("a,b,c", "c", "write"), 4, id="divided_shares"),
        pytest.param(("a,write", "b", "c,write"), None, id="own_writer"),
    ],
)
@pytest.mark.parametrize("empty_count", [0, 50])
def test_job_finishes_if_the_first_worker_cannot_reach_the_last(
    cluster, layout, max_concurrency, empty_count
):
    first, _, last = map(cluster.add_worker, layout)
    cluster.block_traffic(first, last)
    cluster.block_traffic(last, first)
    for worker_count, node in enumerate(cluster.nodes):  # The first worker gets the first share.
        node.start_process()
        cluster.wait_for_worker_count(worker_count)
    counts = [3] * 200 + [0] * empty_count
    cluster.random.shuffle(counts)
    rows = hr.from_items([{"input_id": str(i), "count": count} for i, count in enumerate(counts)])
    rows = rows.flat_map(lambda row: [{"value": 1}] * row["count"], name="a")
    rows = rows.map(lambda row: row, name="b")
    rows = rows.map(lambda row: row, name="c", max_concurrency=max_concurrency)

    status = cluster.client.submit(rows.write_delta(cluster.directory / "chain")).wait(
        2 * TIMEOUT_S
    )

    assert (status.committed_count, status.row_count) == (200 + empty_count, 600)


@pytest.mark.slow
def test_job_without_any_row_finishes_if_its_fused_stages_cannot_reach_the_writer(cluster):
    first, _, last = map(cluster.add_worker, ("a,b", "b", "write"))
    cluster.block_traffic(first, last)
    cluster.block_traffic(last, first)
    for worker_count, node in enumerate(cluster.nodes):
        node.start_process()
        cluster.wait_for_worker_count(worker_count)
    rows = hr.from_items([{"input_id": str(index)} for index in range(50)])
    rows = rows.flat_map(lambda _: [], name="a").map(lambda row: row, name="b")

    status = cluster.client.submit(rows.write_delta(cluster.directory / "chain")).wait(TIMEOUT_S)

    assert (status.committed_count, status.row_count) == (50, 0)


@pytest.mark.slow
def test_rows_of_a_limited_stage_are_computed_again_on_a_worker_with_a_route(cluster):
    first, _, last = map(cluster.add_worker, ("resize,embed", "decode,embed", "score,write"))
    cluster.block_traffic(first, last)
    cluster.block_traffic(last, first)
    for worker_count, node in enumerate(cluster.nodes):  # The first worker gets the share.
        node.start_process()
        cluster.wait_for_worker_count(worker_count)
    rows = hr.from_items([{"input_id": str(index)} for index in range(40)])
    rows = rows.flat_map(lambda _: [{"value": 1}] * 3, name="decode")
    for name, max_concurrency in {"resize": None, "embed": 1, "score": None}.items():
        rows = rows.map_batches(lambda batch: batch, name=name, max_concurrency=max_concurrency)

    job = cluster.client.submit(rows.write_delta(cluster.directory / "chain"))
    status = job.wait(2 * TIMEOUT_S)

    assert (status.committed_count, status.row_count) == (40, 120)


@pytest.mark.slow
def test_only_decoder_uses_another_writer_while_it_is_partitioned_from_the_store(s3_cluster):
    decoder = s3_cluster.add_worker("fetch,decode,embed,write")
    s3_cluster.add_worker("write")
    input_directory = s3_cluster.directory / "inputs"  # Only the decoder fetches.
    for row_count in set(s3_cluster.row_counts):
        (input_directory / str(row_count)).write_text(str(row_count))
    s3_cluster.start_job(uri_template=f"{input_directory}/{{}}")
    partition_nodes(s3_cluster, decoder, [STORE], "both")
    s3_cluster.finish_job()
