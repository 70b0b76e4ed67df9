"""Which failures make a pool replace an executor."""

from msgspec.structs import replace

from headrace.protocol.messages.failure import Failure
from headrace.worker.execution.pools.failures import ExecutorReplacement

FAILURE = Failure(stage="embed", error_type="RuntimeError", message="", success_age_s=5)


def test_error_that_a_canary_shares_is_no_longer_taken_for_harmless():
    replacement = ExecutorReplacement()

    results = [
        replacement.verify_health(1, FAILURE, role, now_s=10)
        for role in ("ordinary", "ordinary", "canary", "ordinary")
    ]

    assert results == [True, True, False, False]


def test_new_executor_is_replaced_only_after_several_failed_canaries():
    replacement = ExecutorReplacement()
    failure = replace(FAILURE, is_executor_healthy=False, success_age_s=None)

    results = [not replacement.verify_health(1, failure, "canary", 0) for _ in range(8)]

    assert results == [False] * 7 + [True]
