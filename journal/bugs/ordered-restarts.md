# An ordered input with large rows restarts several times

**Found by** `test_long_input_finishes_if_its_rows_can_fill_the_arena`, which allows four starts, on an overloaded machine.

**How it showed.** With its input shortened to 400 frames and nine copies on six cores, 8 of 108 runs had five to seven starts, and 1 of 45
at a55ee90. With three copies, none of 36 had more than three.

**Cause.** Each worker keeps its own window divisor, and raised it by restarting the input up to twice. A trace showed that every run above
four starts also had a speculative copy. Its holder had counted as slow after 0.2 to 0.7 s in the model stage, which included the first call.

**Fix.** A holder is slow only after 2 s of busy time. In a pipeline that reorders rows, one restart divides the windows by 64 instead of 8.
That alone had left 2 of 54 runs with five starts. With both changes and twelve copies on six cores, 0 of 36 runs had more than four, against 4 of 54.

**Still open.** Each worker can restart the input once.

**Cost.** The inputs of a slow worker are copied up to 2 s later. A restarted ordered input has smaller windows than it may need.

**Tests.** `test_slow_first_calls_cause_no_copy`. `test_ordered_input_with_large_rows_starts_once` is expected to fail.
