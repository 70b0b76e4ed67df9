"""Faults of many workers at once isolate no valid input, and make no message cost more."""

from statistics import fmean

import pytest
from pyroaring import BitMap

from headrace.coordinator.scheduling.leases import LeaseTable
from tests.support.expected_failures import build_xfail_param
from tests.support.fleet_harness import FleetHarness

INPUT_COUNT = 10_000_000
# Both exceed `MAX_EAGER_WORKER_COUNT`.
SMALL_COUNT, LARGE_COUNT = 90, 360


def lose_thirds(fleet, loss_count, **options):
    fleet.run_job(3)
    for _ in range(loss_count):
        fleet.replace_third(**options)
        fleet.run_job(11)


def start_fatal_inputs(worker_count):
    """Return a fleet in which a third of the workers has started an input that kills it."""
    fleet = FleetHarness(worker_count, INPUT_COUNT, slot_count=1, input_s=5)
    fleet.run_job(3)
    positions = [fleet.held[key].min() for key in fleet.leases_by_worker]
    fleet.fatal_positions = BitMap(positions[: worker_count // 3])
    return fleet


def count_mass_loss(worker_count):
    fleet = FleetHarness(worker_count, INPUT_COUNT, slot_count=16)
    lose_thirds(fleet, 3)
    fleet.is_counting = True
    fleet.replace_third()
    fleet.run_job(2)
    return fleet.line_counts


def count_isolation(worker_count):
    fleet = start_fatal_inputs(worker_count)
    while not fleet.count_events("input_suspected"):
        fleet.run_job(1)
    fleet.is_counting = True
    fleet.run_job(6)
    return fleet.line_counts


def count_store_outage(worker_count):
    fleet = FleetHarness(worker_count, INPUT_COUNT)
    fleet.heartbeat_fields = {"is_writer_stalled": True, "undelivered_s": 40.0}
    fleet.run_job(1)
    fleet.is_counting = True
    fleet.run_job(2)
    return fleet.line_counts


@pytest.mark.parametrize("selects_oldest", [False, True])
@pytest.mark.parametrize("worker_count", [48, 300])
def test_five_losses_of_a_third_isolate_no_input(worker_count, selects_oldest):
    fleet = FleetHarness(worker_count, INPUT_COUNT)

    lose_thirds(fleet, 5, selects_oldest=selects_oldest)

    assert (fleet.count_events("input_suspected"), fleet.drained_ids) == (0, set())


@pytest.mark.parametrize(
    "worker_count", [12, 24, build_xfail_param(6, reason="two deaths look like two fatal inputs")]
)
def test_five_losses_of_a_third_of_a_small_fleet_isolate_no_input(worker_count):
    fleet = FleetHarness(worker_count, INPUT_COUNT, slot_count=16)

    lose_thirds(fleet, 5)

    assert fleet.drained_ids == set()


@pytest.mark.parametrize("worker_count", [12, 48])
def test_fatal_inputs_that_kill_a_third_at_once_get_their_entries(worker_count):
    fleet = start_fatal_inputs(worker_count)

    fleet.run_job(90)

    assert BitMap(fleet.table.errors) == fleet.fatal_positions
    assert fleet.fatal_count <= 9 * len(fleet.fatal_positions)


def test_fatal_input_gets_its_entry_between_mass_losses():
    fleet = FleetHarness(48, INPUT_COUNT, input_s=5)
    fleet.fatal_positions = BitMap([0])

    for _ in range(4):
        fleet.run_job(40)
        fleet.replace_third()

    assert list(fleet.table.errors) == [0]


@pytest.mark.slow
@pytest.mark.parametrize("count_lines", [count_mass_loss, count_isolation, count_store_outage])
def test_work_for_a_message_does_not_grow_with_the_fleet(count_lines):
    small_counts, large_counts = count_lines(SMALL_COUNT), count_lines(LARGE_COUNT)

    for name in small_counts.keys() & large_counts.keys():
        # A tick may visit each worker, and a commit each of its bundles.
        factor = LARGE_COUNT / SMALL_COUNT if name in ("Tick", "CommitFinished") else 1
        assert fmean(large_counts[name]) <= 1.5 * factor * fmean(small_counts[name]), name


def test_holder_of_a_short_lease_is_found_without_visiting_its_neighbors():
    leases = LeaseTable(BitMap(range(512)))
    for position in range(0, 512, 2):
        leases.add_lease(f"worker{position}", BitMap([position, position + 1]))
    leases._positions_by_worker = {"worker8": leases.get_positions("worker8")}

    assert leases.find_holders(BitMap([9])) == {"worker8": BitMap([9])}


def test_work_after_mass_losses_does_not_grow_with_the_lost_inputs():
    line_counts = []
    for slot_count in (100, 1600):
        fleet = FleetHarness(48, INPUT_COUNT, slot_count=slot_count)
        lose_thirds(fleet, 3)
        fleet.is_counting = True
        fleet.run_job(3)
        line_counts.append(max(fleet.line_counts["Tick"]))

    assert line_counts[1] <= 1.5 * line_counts[0]
