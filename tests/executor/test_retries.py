from headrace.executor.retries import RetryPolicy


def finish_call(policy, retry_count=0):
    state = policy.begin_call()
    for _ in range(retry_count):
        assert policy.plan_retry(state) is not None
    policy.end_call(state, has_succeeded=True)


def count_retries(policy, between_tries=lambda: None):
    state = policy.begin_call()
    while policy.plan_retry(state) is not None:
        between_tries()
    return state.retry_count


def test_stage_that_has_never_succeeded_retries_only_while_a_first_try_is_open():
    assert count_retries(RetryPolicy()) == 0

    policy = RetryPolicy()
    policy.begin_call()
    assert count_retries(policy) > 0


def test_call_gives_up_soon_unless_other_retries_succeed():
    finish_call(policy := RetryPolicy())

    assert count_retries(policy, lambda: finish_call(policy)) == 4
    assert count_retries(policy, lambda: finish_call(policy, retry_count=1)) == 30


def test_concurrency_falls_while_retries_succeed_and_then_recovers():
    finish_call(policy := RetryPolicy())

    for _ in range(100):
        finish_call(policy, retry_count=1)
    assert policy.limit_concurrency(100) == 50

    for _ in range(1001):
        finish_call(policy)
    assert policy.limit_concurrency(100) == 100
