# A row that was too large for its writer restarted its input without an end

**Found by** an independent test of the core, without a fault.

**How it showed.** A row of 200 MiB fitted the arena of a remote writer of 512 MiB, but its copy did not fit the heap. The input and its
neighbors started again every second, and the job never ended. The last release gave the input an entry.

**Cause.** An input is oversized only after it has run with the smallest windows. The worker forgot its window divisor when the last
segment was dispatched to the writer, so each stall of the writer looked like the first.

**Fix.** The limits of an input are kept until its attempt is done.

**Cost.** Such an input starts three times before it moves to a larger writer or gets its entry.

**Test.** `test_row_that_a_remote_writer_can_receive_but_not_copy_gets_an_entry` in `tests/faults/test_larger_worker.py`.
