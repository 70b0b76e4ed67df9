"""The division of workers among jobs."""

import random
from collections import Counter
from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from headrace.coordinator.scheduling.allocation import JobDemand, WorkerOffer, allocate_workers
from headrace.protocol.messages.job import StageSpec
from tests.support.coordinator_harness import STAGES, build_worker_spec

CPU_STAGES = [stage for stage in STAGES if not stage.resources]
TPU_STAGES = [StageSpec(name="embed", kind="map_batches", resources={"tpu": 1}), STAGES[-1]]


def build_offers(prefix, count, job_id=None, **options):
    return [WorkerOffer(build_worker_spec(f"{prefix}{i}", **options), job_id) for i in range(count)]


def count_workers(jobs, offers):
    return Counter((job, worker[0]) for worker, job in allocate_workers(jobs, offers).items())


def test_each_class_of_workers_is_divided_equally():
    offers = build_offers("m", 4) + build_offers("c", 6, resources={})

    counts = count_workers([JobDemand("a", STAGES), JobDemand("b", STAGES)], offers)

    assert counts == {("a", "m"): 2, ("b", "m"): 2, ("a", "c"): 3, ("b", "c"): 3}


@pytest.mark.parametrize("prefix", ["c", "z"])
def test_job_without_a_model_leaves_the_only_model_worker_to_a_later_job(prefix):
    offers = build_offers("m", 1, "a") + build_offers(prefix, 2, "a", resources={})

    allocation = allocate_workers([JobDemand("a", CPU_STAGES), JobDemand("b", STAGES)], offers)

    assert allocation["m0"] == "b"


def test_each_job_gets_its_share_of_the_large_workers():
    offers = build_offers("l", 2, "a", memory_bytes=8000) + build_offers("s", 4)

    counts = count_workers([JobDemand("a", STAGES), JobDemand("b", STAGES)], offers)

    assert counts == {("a", "l"): 1, ("b", "l"): 1, ("a", "s"): 2, ("b", "s"): 2}


def test_higher_priority_takes_all_workers_that_it_can_use():
    offers = build_offers("m", 4, "low") + build_offers("t", 1, "low", stage_names=["tag", "write"])
    low_stages = [StageSpec(name="tag", kind="map"), STAGES[-1]]
    high_stages = [*STAGES[:-1], StageSpec(name="store", kind="write")]

    counts = count_workers(
        [JobDemand("low", low_stages), JobDemand("high", high_stages, 1)], offers
    )

    assert counts == {("high", "m"): 4, ("low", "t"): 1}


def test_job_that_lacks_a_resource_gets_no_worker():
    jobs = [JobDemand("blocked", TPU_STAGES, priority=9), JobDemand("b", STAGES)]

    assert count_workers(jobs, build_offers("m", 3)) == {("b", "m"): 3}


def test_job_holds_no_worker_while_another_has_the_only_model():
    offers = build_offers("m", 1) + build_offers("c", 4, resources={})

    counts = count_workers([JobDemand("a", STAGES), JobDemand("b", STAGES)], offers)

    assert counts == {("a", "m"): 1, ("a", "c"): 4}


def test_job_with_few_inputs_leaves_the_other_workers_to_a_lower_priority():
    jobs = [JobDemand("small", STAGES, 1, max_worker_count=2), JobDemand("large", STAGES)]

    assert count_workers(jobs, build_offers("m", 10)) == {("small", "m"): 2, ("large", "m"): 8}


def test_workers_with_the_fewest_leases_move():
    offers = [replace(item, leased_count=9 - i) for i, item in enumerate(build_offers("m", 4, "a"))]

    allocation = allocate_workers([JobDemand("a", STAGES), JobDemand("b", STAGES)], offers)

    assert allocation == {"m0": "a", "m1": "a", "m2": "b", "m3": "b"}


def test_excluded_worker_serves_another_job():
    offers = build_offers("m", 2, "a")
    offers[0] = replace(offers[0], excluded_job_ids=frozenset("a"))

    allocation = allocate_workers([JobDemand("a", STAGES, 1), JobDemand("b", STAGES)], offers)

    assert allocation == {"m0": "b", "m1": "a"}


WORKER_OPTIONS = [
    {},
    {"resources": {}},
    {"resources": {"tpu": 1}},
    {"stage_names": ["fetch", "decode"]},
    {"stage_names": ["embed", "write"]},
]


@given(
    st.lists(
        st.tuples(st.sampled_from([STAGES, CPU_STAGES, TPU_STAGES]), st.integers(0, 1)), max_size=5
    ),
    st.lists(st.sampled_from(WORKER_OPTIONS), max_size=12),
)
def test_served_jobs_can_run_every_stage_and_the_allocation_is_stable(job_options, worker_options):
    jobs = [JobDemand(f"job{index}", *options) for index, options in enumerate(job_options)]
    offers = [
        WorkerOffer(build_worker_spec(f"w{i}", **item)) for i, item in enumerate(worker_options)
    ]

    allocation = allocate_workers(jobs, offers)

    offers = [replace(offer, job_id=allocation.get(offer.spec.worker_id)) for offer in offers]
    for job in jobs:
        specs = [offer.spec for offer in offers if offer.job_id == job.job_id]
        assert not specs or all(any(spec.can_run(stage) for spec in specs) for stage in job.stages)
    assert allocate_workers(jobs, offers) == allocation


def assert_moves_end(seed):
    generator = random.Random(seed)
    jobs = [
        JobDemand(
            f"job{index}", generator.choice([STAGES, CPU_STAGES]), generator.randrange(4) // 3
        )
        for index in range(generator.randint(2, 4))
    ]
    offers = [
        WorkerOffer(build_worker_spec(f"w{i}", memory_bytes=600 << generator.randrange(3), **item))
        for i, item in enumerate(generator.choices(WORKER_OPTIONS, k=generator.randint(2, 8)))
    ]
    offers = [replace(offer, job_id=generator.choice(jobs[:2]).job_id) for offer in offers]
    moving_ids = set()
    for _ in range(100):
        allocation = allocate_workers(jobs, offers)
        if moving_ids and generator.random() < 0.5:
            moving_ids.remove(worker_id := generator.choice(sorted(moving_ids)))
            offers.sort(key=lambda offer: offer.spec.worker_id == worker_id)
            allocation = allocate_workers(jobs, offers)
        previous_offers = offers.copy()
        for index, offer in enumerate(offers):
            job_id = allocation.get(offer.spec.worker_id, offer.job_id)
            if offer.job_id not in (None, job_id):
                moving_ids.add(offer.spec.worker_id)
            is_moving = offer.spec.worker_id in moving_ids
            offers[index] = replace(offer, job_id=None if is_moving else job_id)
        if offers == previous_offers and not moving_ids:
            return
    pytest.fail(f"workers still move after 100 allocations with {seed=}")


def test_moves_end_although_unequal_workers_register_again_in_any_order():
    for seed in range(500):
        assert_moves_end(seed)
