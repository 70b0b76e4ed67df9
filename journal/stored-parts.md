# Storing the finished parts of long inputs

## The problem

An attempt that lost any row started again at row 0, so an input's cost grew exponentially with its length divided by a worker's lifetime.

| Before, on real processes with sleeping models | Result |
|---|---|
| One input of 1,200 rows on two workers; the peer is killed after 905 rows | 2,141 rows computed |
| 24 workers, inputs of 60 s, 25% killed per minute | Steady goodput 0.43; 0.45 of the time repeated |
| 16 inputs of 180 s among short ones, 50% killed per minute | 0.20, and 10 unfinished after 900 s. Without the quarantine's loss count 0.16, and 14 unfinished |

## Options

**What is durable.**

| Option | Verdict |
|---|---|
| Parts with their own leases and commits | It needs positions that appear during a run, a staging table, and a renumbering of `row_index` after filters. Not built |
| The parts are the final data files | No copy at all, but `row_index` is unknown until all earlier parts are whole, and each input would be many small files. Not built |
| A cache of results, and one commit (chosen) | P1 and P2 are untouched, because a lost part is only computed again |

**Who finds the stored parts.** The first plan had the splitting executor list the input's directory. That costs a request per long
input, needs the table's credentials on a worker that only decodes, and would show the credential files as files that the stage has read.
Instead the writer reports each part, and the coordinator attaches the known ones to the lease. It needs the reports anyway, to
reset an input's loss count and to delete parts without a listing. A job lists the directory once, while it opens its table.

**The size of a part.** A fixed size per decoder makes names stable, but 20 s of decoding can be minutes of a model, and a job's tail needs
parts of under a second. So a decoder offers its smallest *units*, a stored part is a range of them, and each attempt may choose other ranges.
A part has 20 s of estimated decoding, or the rows that an executor has lately passed on in 20 s including its waits, whichever is less.
A worker's last parts are divided again without I/O, down to 0.5 s, and are stored as a whole.

- Until a rate was measured, a part first had 256 rows but at least 0.5 s of decoding. A cheap video before a slow model was then one
  part of any length, on exactly the new workers that get lost inputs. Now it has 128 rows.
- The first rows only fill a queue, so a short measurement overstates the rate. It is not extrapolated.

**Audio.** Independent parts with equal samples would need a proof per codec: AAC's noise substitution and Opus keep state across packets, and
the resampler has a history. This was not tried. Audio is decoded in one pass, with markers between its rows, and a retry decodes from the start
and passes on only the missing rows. That is exact for every codec and adds no request. The price is the decoding itself: an hour of AAC
took 7 to 11 core-seconds including a trivial model. The same path resumes video that cannot be split, such as MPEG-TS. It is not used for a user's generator,
because nothing proves that it yields the same rows again.

**The format.** Pickles are excluded. MessagePack of the Python values would repeat the writer's rules for types. Parquet needs far more memory to read a huge
row than to write it. A part is therefore Arrow IPC with each chunk's inferred types, which widen at assembly as those of stored files do.
An attempt without a loss never reads its parts: it keeps its rows as before. A retry downloads them while it computes the others.

**Observed files.** A name cannot cover them, because they grow during a job, and a new coordinator accepts them only as stages
read them. The footer has the accepted observations, and the writer compares them when the attempt is whole. A part with an observation that
is not accepted by then is computed again. That needlessly discards parts if all workers and the coordinator are lost before a commit has
recorded a file that only other inputs read.

## Measurements

All ran on a shared machine under other load. They include the shorter exposure of attempts and the base rate of losses, which were built at the same time.

**Churn**, with 24 workers on four cores, a sleeping model of 0.2 s per row that loads for 20 s, and split rows of 20 s. Each ran with two seeds, and every row was verified.

| Workload | Before | Steady goodput | Repeated; loading | Job time (lower bound) |
|---|---|---|---|---|
| Inputs of 60 s, 25% killed per minute | 0.43 | 0.855, 0.863 | 0.06; 0.08 | 384, 373 s (322) |
| 16 inputs of 180 s, 50% per minute | 0.20 | 0.770, 0.789, and all finish | 0.07; 0.15 | 337, 321 s (250) |

The gain of the parts alone, *simulated* for the first row with 8 workers and one seed: 0.77 without `split=`, 0.86 with rows of 20 s, and 0.90 with rows of 5 s.

**H.264 on MinIO** (`benchmarks.archive`), with two workers of two cores, of which one goes silent every 45 s.

| Inputs | Losses | Repeated per loss | Lost per loss, with idle time | The input that repeated most |
|---|---|---|---|---|
| Two of an hour, and one short one | 14 | 13.8 machine-seconds | 39 | 246 core-seconds over all losses |
| One of an hour, and three shorter ones | 9 | 18.1 | 25 | 136 |

The lost time assumes a fault-free efficiency of 0.9. The cores were idle for 31% of the first run and 10% of the second. The probable cause, which was not
isolated, is that the first had no other input to run while a loss was being detected. The benchmark does not show the largest repetition of a single loss.

**Without faults**, on four cores, in three alternating runs. Differences of 2 s are noise.

| Job | Before | Now |
|---|---|---|
| 300 videos of 3 s | 13.1, 11.0, 11.6 s | 12.9, 10.6, 13.0 s |
| One video of 15 minutes, whose reading changed too | 14.0, 10.7, 13.2 s | 12.6, 12.4, 11.3 s |
| Eight hours of audio | 20.6, 14.6, 19.6 s | 19.4, 16.9, 18.5 s |

| Job with `split=` and 100 KB per row | Storing disabled | Storing in the writer's idle time |
|---|---|---|
| The cores are the limit; 1.2 GB | 16.9, 17.8, 18.0 s | 18.9, 19.1, 19.2 s |
| The writer is the limit; 1.8 GB | 8.5, 9.2, 10.2 s | 10.1, 10.1, 9.8 s |

So the guess that idle time of the writer is free was wrong: storing takes about 4 ms of CPU time per MB. A worker now stores at most 2.5 MB/s per core,
which is 1%, until the run has lost a worker or the worker drains. The first job then took 17.3, 16.9 and 17.0 s, against 17.3, 18.5 and 17.1 s.
The first loss of a job with larger outputs repeats whole inputs.

## What failed

- **Vanishing parts.** Two of 560 simulated schedules never ended. In one, each retry rejected a part that the previous one had stored. In the
  other, a fatal input stored the same part again and again, which reset its loss count. Now a worker ignores an input's parts after the
  second rejection, and progress means more units than ever before. 1,000 schedules then passed.
- **Too large split rows** first made the stage run on the original row. `split` had already consumed its file, so 22,500 of 40,000 rows were
  missing. The remaining split rows now stream through the stage in place.
- **A subclass of `VideoDecoder`** inherited the split, also before this change. One that numbered its frames got 1,124 of 1,200 rows wrong. Only a
  class that defines `plan_split` itself is split.
- **A function that opens `row["uri"]` itself** mixed 80 rows of an old file with 1,520 of the new one. The name now covers the size and times of a
  local file at `uri`. Size and modification time alone missed a replacement by `cp -p`, and an HTTP object without a validator now gets a nonce. For anything else that the function opens, the manual asks for a version in the row.
- **A deletion** fenced a job that then stored parts for as long as its input ran, since only a commit noticed the fence. Reports of parts now
  cause a check every 10 s.
- **The name had the run and the position.** A takeover is a new run if the job has `watch_s` or its listing has gained a file, so it repeated 82 and 87 s of one input in an independent test.
  With a takeover every 1 to 2 minutes, an input of 150 s did not finish in 9. The run had also protected against a new version of the input that its rows do not show, so the digest now covers that version.
  Mapping all ids to positions when the run opens would take a SHA-256 per input of the manifest. Instead each lease claims the parts of its own ids.
  The run had protected against an invalidation too. After a restart with another model, `"reprocess"` committed 390 old rows of an input beside 2,610 new ones. The version now covers the tables' revisions.
- **A second job** on a table of such inputs failed, because its replay ran two whole inputs without parts and was lost 20 times. Comparing only their first 16 rows
  after two losses (9f342ad) let it finish, but a review then committed 200 rows beside 400, and another date in every row. That was reverted, so the
  job failed again until [replays stored parts](replay.md#inputs-that-outlast-their-workers). Canaries still run whole.
