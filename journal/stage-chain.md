# Running ordered, async and batch stages in an executor

## Problem

A class in `flat_map` after a model got 103 to 109 of 120 windows, because the rows of an input went
to several executors. Fused stages shared mutable objects that unfused ones did not. A batch was
halved only for three exception names. `window`, `flat_map_groups` and `async def` did not exist.

## Fused stages pull

Fused stages used to push rows into one another, but `flat_map_groups` pulls from an iterator.

| Option | Result |
|---|---|
| Collect the group in a list | Memory grows with the input. Not built. |
| Keep pushing, with a thread per group | A thread switch per row, and the stage leaves the main thread. Not built. |
| **A chain of generators whose source waits for the next task** | Chosen. `window` is then an ordinary grouped function, and the protocol needs no new message. |

Output stays a child of whichever input segment is current, so the writer's order needs no change.
An input of 100 budgets (50 GiB through 512 MiB workers) passes a model, a window and a group.

Two consequences are not obvious. An exception of an earlier fused stage travels through the user's
function, which could catch it and store a partial result, so the chain records it and raises it
again. And a class that has seen part of an input would give wrong rows when that input is retried in
the same executor, so it is constructed again.

## Fusion must not change results

Between fused stages, values other than arrays now go through pickle, as they do in the arena. The
former list of container types missed every class of the user's. An array that nothing else refers
to is still not copied. The chain drops each input row before it checks, so an array that a `map`
passes on is no longer copied either. One buffer pool replaced the two for rows and for batches.

## Parts have their own paths

A batch used to hold consecutive rows, which were written in order. Now every run of rows of one
shape, and every piece of a bisection, gets a child path, so pieces can finish in any order. That
removed the first and last flags, and lets alternating shapes fill batches. A batch is too large if
it fails and all its pieces succeed, whatever the exception.

## Reordered batches

A passed-through column that comes back as a permutation shows a reordering, but so does `1 - label`.
The first version told them apart with eight extra calls of one row, and repaired the order from any
column that identified the rows. Those calls repeated side effects and paid requests.

| Option without extra calls | Result |
|---|---|
| Check only `input_id` | A stage that sorts by length and returns `text` gives rows to other inputs. Not built. |
| Refuse every permutation | `1 - label` fails in a balanced batch, so by timing. Not built. |
| **Refuse once six distinct values have moved, unless a call has returned other values** | Chosen. A review showed that three labels, or a renamed number, then passed. So a call that moves six rows and half its batch counts too, and so does a renamed number unless it starts at 0 or 1, as a rank does. |

Following a unique `input_id` stays: it is documented, and is a join, not an inference. Values are
compared by at most 256 of their elements.

## Async stages

A wait for output credit on the event loop would suspend every call and trigger their timeouts, so a
second thread writes. Timeouts use a clock that advances only while the loop turns, so a paused
process or a wait at the allocation gate blames no input.

With `asyncio.sleep`, 1,000 calls of 200 ms in flight reached 0.97 of the ideal rate, which hid a
limit: with aiohttp, one executor is bound by its core. A call cost 350 µs of CPU, against 150 to 180
in a bare loop. The second thread was the first suspect, but used 5% of that. A higher threshold of
the cycle collector brought it to 250 µs (one run each), so one executor makes 4,000 requests/s.

## Rate limits and long inputs

An error restarts its input. Under a rate limit, some row of a long input then fails in every attempt.

| Service and job (one run each, shared machine) | Ideal | Restart the input | Repeat the call |
|---|---|---|---|
| 200 requests/s; async, 100 inputs of 30 rows | 15 s | 82 inputs after 60 s | 17.7 s |
| The same; 3 inputs of 1,000 rows, `max_concurrency=1000` | 15 s | not run | 18.9 s |
| 30 requests/s; blocking, 3 inputs of 100 rows | 10 s | the job fails | 12.3 s |
| The same; 30 inputs of 10 rows | 10 s | 47.3 s | 21.8 s |

The first version retried only after some call had succeeded. It failed the second job, because a
refusal arrives sooner than an answer. Halving the concurrency on each retry, as TCP does, would hold
a service with 1% random errors at about 12 calls, so the steps are additive. A blocking stage is
retried only while it mostly waits: a failure of a computation is repeatable, and each try needs a
copy of the row.

## Many invalid rows

With one invalid row in 100, bisecting batches of 0.3 s tripled a job's time. The executor now limits
its calls to `sqrt(call_s * gap / (2 * failed_row_s))` rows. It takes the gap between two failures,
because the rate after a single early one would shrink the batches of a whole job.

## Lists of many lengths

With 500 lengths in 2,000 rows, batches of one shape have four rows.

| Option | Result |
|---|---|
| Always pass lists as objects | Breaks `batch["box"][:, 0]`. Not built. |
| Merge, and fall back if the stage raises | `batch["tokens"].shape[-1]` and `len(batch["tokens"][0])` give wrong values without raising. |
| Merge, and compare two rows of each of the first three calls with calls of their own | In 52cf5c4. It called the model six extra times, left arrays unmerged, and made a column's form depend on timing. |
| **Separate batches, unless `ragged_columns` names the column** | Chosen. Every stage that worked before accepts batches of one shape. |

The opposite direction had the same fault. A returned list went through `np.asarray`, so a row got an
array if all lists of its batch had one length, and else a list: `labels + [9]` added in 11 of 300
rows and appended in the others. An integer beside a float became a float, and a null in an Arrow list
turned the other rows into objects. Now a row gets exactly its element. Converting each list to an
array would be consistent too, but gives `[]` the type float64. A list is still stacked if it holds
numpy values of one dtype and shape, because no row can observe that.

A task of mixed shapes holds up to eight batches. That factor ignored the end of the job, so one
executor took 21 of 56 audio clips. Four cores of a shared machine, one or two runs each:

| Option | Unequal against equal clips | 21 box counts against one, 20 ms per call, 8 s |
|---|---|---|
| 52cf5c4, which passed a returned ragged list on as objects | 1.60 | 1.01 |
| Separate batches | 1.58 | 1.44 |
| Also count a batch's calls as one in the cost model | 1.60 | 1.53 |
| That, and no larger task at the end or before rows have shared a call | 0.99 to 1.02 | 1.65; slow rows stay at one per call |
| **Separate batches; limit a task to its share of the last rows** | 0.96 to 1.14 | 1.46 |
| `ragged_columns` | | 1.01 |

Most of the loss with boxes is the ramp of the batch size, at 21 calls per step: a job of 31 s had 1.18
with the third option.

Counting the rows that peers offer among the last rows made the final tasks too large. Without them, workers end within 0.06 to
0.20 s of each other instead of 0.1 to 0.6 s, which gains 0.5% of a job of 30 s. Ignoring only stale offers gained nothing.

## Cost per row

CPU microseconds per row of one executor, against a stub supervisor; three alternating runs on one
core, 477185e against 9298a8f.

| Stage and rows | Before | After | Cause |
|---|---|---|---|
| `map_batches`, 3 scalars | 10.1 to 11.7 | 5.5 to 7.5 | Plain rows are stacked a column at a time |
| `map_batches`, one image per input | 13.9 to 15.0 | 9.6 to 12.3 | The same |
| `map_batches`, 2,000 columns, 10 rows per call | 4,600 to 4,900 | 1,650 to 2,200 | The same |
| `flat_map` | 2.9 to 4.8 | 3.2 to 3.5 | |
| `map`, one row per input | 6.5 to 11.0 | 9.0 to 9.8 | Probably a loss of 2: each input builds a chain of generators |
| Async `map` | | 23 to 25 | |

## Measurements of the kinds of stage

`benchmarks/stage_kinds.py` at `4077a01`, with two workers of 512 MiB on 8 cores. The costs per row are
from single runs of an earlier commit.

| Job | Result | Target |
|---|---|---|
| 1,000 concurrent `async` calls of 200 ms | efficiency 0.967 (0.964–0.970) | 0.90 |
| Windows before a model; after it | model 0.94 (0.94–0.95); 0.94 (0.93–0.99) busy | 0.95, **missed**: the queues have only 100 MiB |
| The same with workers of 2 GiB | model 0.99 busy | 0.95 |
| One input of 100 times the budget, with windows before the model | model 0.96 (0.95–0.96) busy | 0.95 |
| One long input, with windows after the model | model 0.90 (0.90–0.91) busy | 0.95, **missed**, also with 2 GiB. Half of the frames go to the other worker and back |
| `window`; `flat_map_groups` | 0.9; 0.8 µs per row | |
| `map_batches` | 3.2 µs per row | |
| An `async` call that returns at once | 27 µs | |

On separate machines, a job with an `async` stage under `max_concurrency` took 378 to 509 s against a
bound of 162 s ([promise check](promise-check.md)). It has not been measured there since a
shortage of memory stopped reducing such a stage's calls.
