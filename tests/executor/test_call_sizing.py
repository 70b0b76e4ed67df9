from headrace.executor.call_sizing import CallSizer


def run_calls(sizer, row_count, invalid_count):
    """Record calls of 2 ms plus 1 ms per row, with `invalid_count` bisections among them."""
    for _ in range(invalid_count or 1):
        for rows in (1, row_count - 2):
            sizer.record_success(rows, 0.002 + 0.001 * rows)
        for rows in (16, 4, 1) if invalid_count else ():
            sizer.record_failure(rows, 0.002 + 0.001 * rows)


def test_one_invalid_row_does_not_limit_calls():
    run_calls(sizer := CallSizer(), row_count=3, invalid_count=1)

    assert sizer.limit_rows(1000) == 1000


def test_frequent_invalid_rows_limit_calls_until_they_stop():
    run_calls(sizer := CallSizer(), row_count=100, invalid_count=5)
    assert sizer.limit_rows(1000) == 10

    run_calls(sizer, row_count=20_000, invalid_count=0)
    assert sizer.limit_rows(1000) == 1000
