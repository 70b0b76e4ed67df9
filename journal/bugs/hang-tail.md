# Hanging inputs took five attempts

**Found by** an independent test on one worker. With 60 consecutive hanging inputs, a `flat_map` before the `map` and `timeout_s=20`, there was no entry after 341 s.

**Cause.** Two timeouts of one input had different row keys. That shows a random fault, so every input of the stage then needed five timeouts. The keys differed in two ways:

- The plan took the stalled time for computation, and split the fused stages for the last inputs. A fused stage names a row by its index, and a separate one by its checksum.
- A model's second timeout arrived before a check had counted the first. Row indexes were compared only with counted failures, and an executor's first row has the key 0.

**Fix.** A suspect runs all fused stages, and a pool with stalled calls is not split. A timeout is also compared with the previous uncounted one.
The job now ends after 242 s, in one run on shared cores. About 18 of its executors fit in the budget.

The same test loaded a model with a first call of 22 s 21 times, because each new executor's warmup counted as a stall. A first call may now take twice as long as the fastest first call so far.
The slowest would let one slow input hide later hangs. The job has 11 loads now, and takes as long (253 s against 259 s).

A job with five hangs in a model of three slots ends after 278 s, and was unfinished after 422 s without the last of these changes.

**Wrong guess.** Preempted calls lose little: see [stalled-calls.md](../stalled-calls.md).

**Limit.** While valid or unclassified inputs remain, two timeouts decide nothing, so 24 of the 60 inputs had a third. Many hangs in an async stage remain a known issue.

**Test.** `tests/worker/test_stalls.py` and `tests/coordinator/test_hanging_inputs.py`.
