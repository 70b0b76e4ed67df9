# Gaps in a heap gave a valid input an entry

**Found by** CI: `test_long_input_finishes_if_its_rows_can_fill_the_arena` got `MemoryBudgetExceeded`, and then did so in 2 of 16 runs under load.

**Cause.** The executor of a window of 64 MiB had at most 112 MiB of live data between windows. Its heap had 155 MiB in the runs that passed, and 218 MiB in those that failed. malloc keeps freed blocks of up to 32 MiB, and can place a larger block
in their gap, which then stays charged. The last attempt, with the smallest windows, was judged with those gaps.

**Fix.** While an input runs that has restarted for lack of memory, the worker's executors unmap each freed block above 1/64 of the budget. From 2 GiB on that is the usual threshold.

**Cost.** Page faults for those blocks, on small workers and only during such an input.

**Tests.** `test_freed_blocks_leave_no_gaps_while_memory_is_short` and `test_task_says_whether_a_running_input_has_restarted_for_memory`.
