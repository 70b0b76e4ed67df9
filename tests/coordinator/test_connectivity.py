"""When a coordinator invites a standby to take over."""

import itertools

from headrace.coordinator.connectivity import Connectivity, ConnectivityMonitor


def run_term(predecessor, worker_count):
    """Return the seconds until the lease is vacant, or None, and what the successor inherits."""
    monitor = ConnectivityMonitor(predecessor, 0)
    times_s = (time_s for time_s in range(1000) if monitor.check_isolation(worker_count, 0, time_s))
    return next(times_s, None), monitor.connectivity


def test_terms_without_workers_back_off_until_a_worker_connects():
    connectivity, durations_s = Connectivity(), []
    for worker_count in [*itertools.repeat(0, 8), 1, 0]:
        duration_s, connectivity = run_term(connectivity, worker_count)
        durations_s.append(duration_s)

    assert durations_s == [15, 30, 60, 120, 240, 480, 600, 600, None, 15]


def test_minority_of_the_predecessors_workers_causes_one_more_takeover():
    assert run_term(Connectivity(10), 5)[0] is None

    duration_s, connectivity = run_term(Connectivity(10), 4)

    assert duration_s == 15
    assert run_term(connectivity, 4)[0] is None


def test_lease_becomes_vacant_if_most_connections_were_reset():
    monitor = ConnectivityMonitor(Connectivity(), 0)

    assert not monitor.check_isolation(4, 0, 100)
    assert not monitor.check_isolation(1, 0, 101, lost_count=3)
    assert monitor.check_isolation(1, 0, 115, lost_count=3)
    assert not monitor.check_isolation(3, 0, 116, lost_count=1)


def test_lease_is_vacant_for_as_long_as_most_workers_have_timed_out():
    monitor = ConnectivityMonitor(Connectivity(), 0)

    assert not monitor.check_isolation(2, 2, 1)
    assert monitor.check_isolation(1, 3, 2)
    assert monitor.check_isolation(1, 3, 100)
    assert not monitor.check_isolation(4, 0, 101)


def test_restart_of_the_only_worker_causes_no_takeover():
    monitor = ConnectivityMonitor(Connectivity(), 0)

    assert not monitor.check_isolation(1, 0, 100)
    assert not monitor.check_isolation(0, 0, 110)
    assert monitor.check_isolation(0, 0, 115)
