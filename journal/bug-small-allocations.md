# Inputs that pass the budget in small steps idled the models

**Found by** an independent test of the busy-model promise.

**How it showed.** Five inputs of 800 that allocate 64 times 32 MiB on workers of 640 MiB were started 20 to 22 times, and the
models were 0.72 to 0.75 busy.

**Cause.** Only a single request above 1/8 of the budget was conclusive, so each such input restarted twice with smaller windows,
although the memory was its own heap. A model that was waiting to start for rows that had since been dropped also restarted the input.

**Fix.** A stall is conclusive if the input's heap is above half of the capacity, and neither the arena nor the other executors'
growth covers the shortfall. A first attempt in fused stages is exempt, because its executor keeps blocks that a retry does not.
A start that no row needs any more is cancelled.

**Cost.** None for valid inputs. The model is still evicted once per oversized input: an entry needs an attempt that ran alone.

**Test.** `test_input_whose_small_allocations_fill_the_budget_is_not_started_again` in `tests/worker/test_evidence.py`.
