# Failures at different rows looked like one invalid row

**Found by** an audit of a test that had been loosened: 2b28dfe had stopped the simulator from reporting `row_key=0`.

**How it showed.** In each of ten attempts, another row of a valid input of 300 rows failed for longer than its retries in place.
The input got an entry, with `map`, an async `map` and `map_batches`.

**Cause.** After a retry in place an executor reports row 0, until such a retry has helped once. Different rows would be taken for
proof that the error is transient, and an input with several invalid rows, which concurrent calls reach in any order, would take 200 attempts.

**Fix.** A failure also has `exact_row_key`. It proves nothing about the error, but an entry needs three failures at one such row,
or that all were there. An async executor names the first of its failing rows. The simulator reports `row_key=0` again.

**Cost.** An invalid row with a random value has another key in each attempt. Its input takes 200 attempts, or 20 once they have
taken 15 s. So rows are not compared after 32 inputs have failed and none has recovered.

**Tests.** `tests/end_to_end/test_moving_failures.py`.

Crashes in threads of an async stage needed [another fix](thread-crashes.md).
