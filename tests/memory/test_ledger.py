import random

import pytest

from headrace.memory.arena import GRANULE_BYTES, count_granules
from headrace.memory.ledger import Ledger
from headrace.units import MIB


def list_granules(offset, size_bytes):
    start = offset // GRANULE_BYTES
    return set(range(start, start + count_granules(size_bytes)))


@pytest.mark.parametrize("seed", range(20))
def test_random_operations_stay_within_budget_and_never_overlap(seed):
    rng = random.Random(seed)
    resident, blocks = set(), {}

    def release_pages(offset, size_bytes):
        granules = list_granules(offset, size_bytes)
        assert not any(granules & used for used, _ in blocks.values())
        resident.difference_update(granules)

    ledger = Ledger(256 * MIB, release_pages)
    ledger.set_overhead(40 * MIB)
    for _ in range(500):
        size_bytes = int(2 ** rng.uniform(0, 27))
        fits = count_granules(size_bytes) * GRANULE_BYTES <= ledger.available_bytes
        match rng.choice(["allocate", "release", "release", "grow", "free"]):
            case "allocate":
                offset = ledger.allocate_block(size_bytes)
                assert (offset is not None) == fits
                if fits:
                    granules = list_granules(offset, size_bytes)
                    assert not any(granules & used for used, _ in blocks.values())
                    resident.update(granules)
                    used_bytes, reference_count = rng.randint(1, size_bytes), rng.randint(1, 3)
                    ledger.arena.share(offset, used_bytes, reference_count)
                    blocks[offset] = [list_granules(offset, used_bytes), reference_count]
            case "release" if blocks:
                offset = rng.choice(list(blocks))
                ledger.arena.release(offset)
                blocks[offset][1] -= 1
                if not blocks[offset][1]:
                    del blocks[offset]
            case "grow":
                assert ledger.grow_heap(rng.randrange(4), size_bytes) or not fits
            case "free":
                ledger.set_heap(rng.randrange(4), 0)

        ledger.check_invariants()
        assert len(resident) * GRANULE_BYTES == ledger.arena.resident_bytes
        assert ledger.used_bytes + ledger.slack_bytes <= ledger.budget_bytes


def test_freed_block_is_reused_without_growing_the_arena():
    ledger = Ledger(256 * MIB, release_pages=pytest.fail)
    offset = ledger.allocate_block(4 * MIB)
    ledger.arena.release(offset)

    assert ledger.allocate_block(3 * MIB) == offset
    assert ledger.arena.resident_bytes == 4 * MIB


def test_heap_growth_releases_only_as_many_warm_pages_as_it_needs():
    released = []
    ledger = Ledger(256 * MIB, lambda offset, size_bytes: released.append(size_bytes))
    ledger.arena.release(ledger.allocate_block(100 * MIB))

    assert ledger.grow_heap(1, ledger.capacity_bytes - 70 * MIB)
    assert released == [30 * MIB]


def test_headroom_delays_grants_and_is_not_used_memory():
    ledger = Ledger(256 * MIB, release_pages=pytest.fail)
    assert ledger.grow_heap(1, ledger.available_bytes)
    expected_bytes = ledger.used_bytes

    ledger.set_headroom(ledger.slack_bytes + MIB)

    assert ledger.used_bytes == expected_bytes
    assert ledger.is_overdrawn
    ledger.set_heap(1, expected_bytes - ledger.headroom_bytes)
    assert not ledger.is_overdrawn
    assert not ledger.grow_heap(1, 1)
