# The evidence against invalid inputs idled the models

**Found by** the promise check without faults, which gave busy shares of 0.64 to 0.82, below those of the last release.
A trace of each worker's queues and of each check, second by second, showed these causes.

| How it showed | Cause | Fix |
|---|---|---|
| One model worked alone for 18 s at the end, and a check took 36 s | While the rows of a control waited for their required worker, that worker accepted every other offer, until its memory was full | Required offers are answered first |
| Each invalid row took 21 to 44 attempts, and at least 15 s | Its checksum included a random value | `map_batches` also identifies a row by `Segment.first_row_index` if one executor has produced all rows of the input, also behind an async `map` |
| Checks of the decoder took 2 to 16 s, so most rounds ran after the other work | Their controls waited in the model's queue | A control ends after the stage under check, unless that is `fetch`, follows a `filter` or `flat_map`, or precedes an ordered stage |
| Two workers were drained for one oversized input, or blocked by one hang | An input was copied after a tenth of `timeout_s` | It is [copied after 16 s](short-hangs.md) at the earliest |
| An oversized input evicted a model, started again and evicted another | A first attempt in fused stages was never conclusive | It is before its first row, because no blocks are kept until then |
| A decoding worker fed one model for up to 16 s | A worker that was due to run a suspect alone lost its peers while it still finished its other inputs | It keeps them until it holds only suspects |
| A hanging input ran on three workers at once, and blocked the check of its last attempt | Its holder looked slow | A slow holder's inputs are not copied if they have timed out |

**A regression of these fixes.** The index at first replaced the checksum. An independent test then found 21 attempts, or a job of over
300 s, for a decoder whose row order varies. The keys are as before again, and three failures at one index count as well.

**Cost.** One more field per segment. An entry needs the same evidence as before.

**Tests.** `test_worker_keeps_its_peers_until_it_runs_the_suspect`, `test_retry_of_a_hanging_input_is_not_copied_because_its_holder_seems_slow`,
`tests/worker/test_transfers.py`, `tests/end_to_end/test_moving_failures.py`, `tests/worker/test_stalls.py`, and
`test_input_whose_small_allocations_fill_the_budget_is_not_started_again`.

**Result.** The [medians](#medians) are 0.74 to 0.84, against 0.57 to 0.80 for the last release, so 0.85 is still missed.
The check's window ends with the last model call, which the shorter controls also move. Up to the job's end, the medians are:

| | `clips`, 4101 | `clips`, 7150 | `ordered` | `service` |
|---|---|---|---|---|
| 1c5f5ee | 0.80 in 82 s | 0.73 in 82 s | 0.74 in 88 s | 0.66 in 93 s |
| a55ee90 | 0.72 in 87 s | 0.79 in 72 s | 0.70 in 94 s | 0.57 in 111 s |

`dirty` took 36 to 44 s at 25d2c2a and 37 to 42 s before, in three runs each on 16 idle cores. These causes remain:

- An input that first hangs near the end keeps the job running for 15 s plus one timeout. A shorter wait would give entries for short outages.
- After a large heap, a worker whose executors take over 0.4 s to start keeps one decoder for a minute, and a hang blocks it.
- A long input of an ordered stage can pause the decoders of other workers.

An invalid row with a random value and a transient error needed [another fix](random-row-values.md).

## Medians

Without faults, the promise check **misses** a busy share of 0.85. Its 1,600 inputs include some that hang, crash or exceed the budget.
These are three runs each of `benchmarks.promise_check.single_machine --faults ''`, on four cores of a loaded machine.

| Workload and seed | Commit `1c5f5ee` | Release `a55ee90` |
|---|---|---|
| `clips`, 4101 | 0.84 (0.83–0.87) | 0.73 (0.72–0.76) |
| `clips`, 7150 | 0.81 (0.76–0.82) | 0.80 (0.74–0.81) |
| `ordered`, 7158 | 0.76 (0.69–0.78) | 0.70 (0.69–0.81) |
| `service`, 7150 | 0.74 (0.70–0.78) | 0.57 (0.53–0.57) |

## On dedicated cores

Three alternating runs, each workload on eight cores of an otherwise idle AMD EPYC machine:

| Workload and seed | `0f2602db` | `09a756ac` |
|---|---|---|
| `clips`, 7150 | 0.892 (0.878–0.895) | 0.900 (0.890–0.906) |
| `ordered`, 7158 | 0.868 (0.836–0.895) | 0.856 (0.851–0.914) |
| `service`, 7150 | 0.844 (0.806–0.876) | 0.888 (0.864–0.892) |

So most of the earlier miss came from the loaded machine. The ranges overlap, and no gain is established. On four cores that other tests saturated, `clips` was 0.62 busy.

A trace of that run shows what remains. One oversized input idled a model for 25 s: its worker was drained three times, because the writer was replaced twice for 9 MiB, and the new writer's libraries then evicted the input.
Keeping that writer would give an entry to an input that lacks only those bytes, so it was not changed. Nor can the model stay loaded: an input that grows in steps may stop at any of them, so only the whole worker shows that it does not fit.
