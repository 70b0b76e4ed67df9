# Trees of stages on a worker

## The problem

Frame embeddings, a transcript and a row of metadata took three jobs, three downloads and two decodes. Where decoding is the limit, a second
model doubled the cost. A worker knew only a line of stages: one successor per stage, one tracker per attempt, one table per writer.
[The coordinator's half](branches-coordinator.md) has the commits and the failure policy.

## The shape of a job

| Question | Options | Choice |
|---|---|---|
| Writers | One write stage per table: each would need its own pairing, process (112 MiB of libraries) and end of an attempt. One write stage for all | One. Only the edges into it differ |
| Pipelines that share no stage | Several first stages: leases, take-back and pairing all assume that stage 0 holds the inputs. An added identity stage | The stage `fork`, which every worker may run. It costs one process and one copy of each manifest row |
| Branches without work | Remove their stages from `StartRun`: indexes would change when a restarted coordinator finds a table finished, and a growing manifest cannot know its branches. Keep them, and start nothing in advance | Keep them. `StartRun.table_mask` only says which stages may load before they have rows |
| What is shared | Equal stages, or the same object | The same object. Two calls with equal arguments may be meant to draw different random numbers, and a second `decode_video` is the way around the refusal below |

The first contract had a mask per attempt and a table index per segment. A mask per *segment* replaced both: a fork is one `&`, the writer's
table is the only bit, and stored parts needed no further mechanism.

A lease's mask can be stale: it may rest on an outcome that a lost coordinator had accepted. Instead of tracking masks in the coordinator, a worker
returns every input whose finished attempt lacked a table. That is one bitmap per bundle.

## Stored parts

Each table's writer merges adjacent parts as they become whole, so two tables store other ranges of the same input.

| Option | Verdict |
|---|---|
| Skip only the ranges that all tables have stored | With merged parts [0, 3), [3, 7) and [0, 2), [2, 6), nothing is usable. Not built |
| Store a part only once it is whole in all tables | One lost upload loses it for all, and a fast table waits for a slow one. Not built |
| Compute for all, and let a writer drop what it has | A model would repeat rows that are stored. Not built |
| Cut at the ends of all parts, and give each range the mask of the tables that lack it (chosen) | Exact for each table. The others get a segment without rows at that path, and the writer's code is unchanged |

At first an ordered stage in any branch made a shared decoder unsplittable. An independent test killed a worker at row 240 of 300, and the sibling's
model got 557 rows instead of 373. Parts cannot run in parallel there, because pausing bounds the reordering queue only if its source emits in
order. So they run in sequence in one executor, with markers only for the tables that have no ordered stage.

## Ordered stages

An ordered stage keeps one input open, and pauses the others at their source. With two such stages after a shared `flat_map`, A can have X open
and pause Y, while B has Y open and pauses X. `combine` refuses that shape. The other shapes cannot deadlock:

- **One branch is ordered.** The other branches drain whatever that one does, so their full queues only delay the source, and the
  [argument for a line](ordered-delivery.md) holds.
- **The fork precedes every `flat_map`.** An input is then one segment, which all branches get at once. A pause reaches only the source in its own
  branch, and each segment that a stage awaits is already in that branch.

Lifting the refusal would need one order of opening inputs for all branches, also when they run on different workers. It was not tried.

## Credits and memory

- A producer gets a block only while each queue that its *task's* tables feed has room. With all queues, a replay for one table would wait behind another table's model.
- Segments are sized for the consumer with the smallest batches, among the tables of the latest task. A branch without work keeps a batch of one row forever.
- A waiting request throttles its stage and that stage's ancestors. By index it would also stop an earlier sibling, whose queued rows hold the awaited memory.
- The tables' writers share one scratch limit. Dividing it would reject an input that its pipeline writes alone. If the rows of several tables exceed it together,
  the failure names all of them, and the coordinator runs them one at a time.
- `fetch` leaves an object of 32 MiB or more as a file if any branch decodes it, and the other branches read it whole. Requiring that of all branches
  would give a long video an error entry because a sibling wants its bytes.

I expected the planner to need no change. But it presumes that an unmeasured stage is the bottleneck, and a speech model is never measured on silent
videos, so it kept the cores' threads for the whole job. A loaded stage without rows now counts as unused once another branch is measured.

The same presumption loaded five copies of each of three CPU models on five cores, and the plan then evicted six. Unmeasured siblings now divide the cores.
With DINOv2, ResNet-50 and Whisper on 40 clips, the first rows came before 20 s instead of after 21 s, and the job took 69 and 73 s instead of 75 s (one run).
Three separate jobs took 32, 30 and 16 s: where the models are the limit, a tree saves little.

Fusion ends at a fork. Running all row-wise children in the producer's executor would save a copy, but one task would then have several outputs and
no branch could move to a peer. The price is that a row before a fork must be picklable, and is queued at its full size.

## Simulation

Of 6,500 drawn trees (`--branches`, 2,000 of them with `--repeat-calls`), none broke an invariant, and three missed the progress timeout of 300 s. All three had an input that
kills its worker. Seeds 1384 and 4948 were faults of the coordinator's base rate. Seed 6111 with `--repeat-calls` ends correctly after 479 s, because such an input
needs two isolated deaths for each of its four tables.

## Measurements

`python -m benchmarks.branches`, on five cores of a shared machine with a load of 30 to 50. The sides alternate three times, and each job includes its start.
The models sleep. Rates are rows per second and table.

| Case | One table | Two tables | Ratio of the medians |
|---|---|---|---|
| 720p H.264 at 2 frames/s; decoding is the limit | 91.7, 95.2, 108.3 | 94.5, 96.4, 97.3 | 1.01 |
| The same at a load of 70, whose noise exceeds the 5% in question | 71.8, 73.5, 83.6 | 69.8, 86.5, 87.9 | 1.18 |
| A model of 100 rows/s beside one of 10,000, in 640 MiB; the slow one first | 95.6, 95.7, 95.7 | 95.6, 95.6, 96.1; peak 175 MiB | 1.00 |
| The same, the slow one second | | 95.6, 96.1, 96.3; peak 149 MiB | 1.00 |
| Synthetic frames of 0.5 ms, for which the second model's copy and CPU time count | 9,299, 9,931, 10,724 | 8,888, 8,889, 9,637 | 0.90 |
| Inputs of one tiny row; the supervisor is the limit | 38,550, 38,977, 39,798 | 25,740, 27,026, 28,504 | 0.69 |

On 16 cores of an idle EPYC, `decode` gave 462, 465 and 480 rows/s for one model, and 463, 464 and 466 for two: 0.997.

Masks first cost linear jobs of tiny rows 6 to 11% (supervisor time for 200,000 inputs: 4.57, 4.61 and 4.73 s against 4.35, 3.99 and 4.30 s at `ab58ba4`).
A short path for ordinary segments in `enqueue_segments`, and a plain dict for the writer's sizes, gave 3.62, 3.68 and 3.26 s against 3.73, 3.83 and 3.44 s.
Synthetic clips ran at 9,742, 10,035 and 10,666 rows/s against 9,616, 10,908 and 10,406.
