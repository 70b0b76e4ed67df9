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

**A third timeout.** While inputs waited for their first attempt, the job counted as having other work, so second timeouts decided nothing and were stale afterwards.
They are now compared with the job's latest outcome instead of the current time. With 40 hangs and 8 executors, 112 timeouts became 80 (simulated).

**Async stages.** With 100 hangs, one worker and `timeout_s=20`, the job had no entry after 100 s, and ran on for dozens of timeouts. A trace showed two causes.

1. With one worker, the confirming attempt runs as a canary. The worker took its timeout for that of a committed input, and concluded that timeouts break their executor.
   No later timeout counted, and all inputs were retried in isolation, in turn. A confirming attempt is now judged like a probe.
2. A timed-out async call is repeated twice in place, so each attempt takes three timeouts.

| One run each, on two shared cores | 100 inputs that always hang; the valid ones end at 14 s | 40 inputs of 200 rows; 2% of all calls hang, `timeout_s=2` |
|---|---|---|
| Fix of 1 (chosen) | 90 s, in two runs | 16 s, measured before it |
| Also: an attempt younger than `timeout_s` starts again instead, until timeouts prove transient (the commit "Try restarting a young async attempt") | 51 s | 33 inputs after 31 s; unfinished after 200 s in another run |

Calls of a service that hang at random are far more common than inputs that always hang, so [one repetition](thread-hangs.md) stays.

**Test.** `tests/worker/test_stalls.py` and `tests/coordinator/test_hanging_inputs.py`.
