# An ordered input with large rows restarts several times (open)

**Found by** `test_long_input_finishes_if_its_rows_can_fill_the_arena`, which allows four starts, on an overloaded machine.

**How it showed.** With its input shortened to 400 frames and nine copies on six cores, 8 of 108 runs had five to seven starts, and 1 of 45
at a55ee90. With three copies, none of 36 had more than three.

**Cause.** Each worker keeps its own window divisor, and raises it by restarting the input. In some runs a worker had two attempts at
the input, probably from a speculative copy, and restarted both.

**Failed attempt.** Dividing the windows by 64 at once, instead of by 8 twice, left 2 of 54 runs with five starts. It was not kept.

**Test.** `test_ordered_input_with_large_rows_starts_once` in `tests/known_issues/test_policy_failures.py`.
