# Replay: running the pipeline instead of reading it

## Problem

The [fingerprint](pipeline-fingerprint.md) missed at least nine kinds of change, and each time a table silently held the
rows of two pipelines. The most common one, new weights at the same path, cannot be seen in the program at all. So a job
now runs some committed inputs again, and compares their rows with the stored ones.

## Where the rows are compared

| Option | Verdict |
|---|---|
| In the client, as `take` does | Not built. The client may have no model, device or access to the inputs |
| Store a digest per input | Not built. It has no tolerance, and released tables have none |
| The writer reads the stored rows and compares them | Not built. A second run on another worker needs the first one's rows, so they must be stored anyway |
| Write the rows into ordinary bundles, and compare files in the coordinator | Chosen |

A commit could already leave out some inputs of a bundle, so a worker only has to name the files of such an
attempt. At most 4 MiB of each input's rows are compared,
and the others are counted.

## The tolerance

The norm of the difference over the norm of the output, for 16 crops of two photos (8 in half precision), on one CPU:

| Change | ResNet-18 | DINOv2-small | ViT-base logits |
|---|---|---|---|
| Batches of 1 instead of 16 | 0 | 0 | 3e-7 |
| float16 | 0.0027 | 0.0023 | 0.0008 |
| bfloat16 | 0.023 | 0.018 | 0.006 |
| Each weight times a random factor of 1 ± 0.01 | 0.11 | 0.083 | 0.022 |
| The same with 1 ± 0.03 | 0.31 | 0.25 | 0.069 |
| BGR instead of RGB | 0.38 | 0.47 | 0.53 |

The first guess was 0.04. The limit is 0.03, just above bfloat16; no limit separates that from the smallest change of the
ViT's weights. Each field of a struct is compared by itself, so that box coordinates do not hide scores. The norm is taken
over the whole sample, because a per-value tolerance refuses any logit near zero.

## Which outputs are compared

- **After `on_change="keep"`** the table holds rows that the user has accepted although they differ. Comparing with those
  would refuse every later job. So `"keep"` starts a revision, an ordinary job samples only its own revision, and
  `"reprocess"` takes its sample from all kept ones in turn. That repairs a mistaken `"keep"`.
- **After an UPDATE** by another program, the values are meant to differ. Files that such a commit added are left out.
- **Long inputs.** Nothing says in advance what an input costs. Of 64 evenly spaced outputs, the shortest of each four is
  taken. Two of them, or 1% of the job's inputs, always run, and the others only as far as the first ones' time says that
  they fit in 10 s.
- **A sample that fails** may have lost its sources, or met an outage. It runs once more when the job has an output of its
  own, so that an outage at the start cannot switch the check off.

## Random columns

A value can be random per call, or per process: a process id, or weights that a constructor draws. The second run
therefore needs new executors. Restarting them on all workers would load every model again, so a worker replaces its
executors only when rows of that run reach it. `volatile_columns` avoids the second run.

## Takeovers and finished inputs

In a [promise check](promise-check.md), each new coordinator started the replay again, and nothing was committed for 209 s.
In another, 703 inputs were copied from healthy workers: the coordinator held their bundles unread, so finished inputs kept
their leases, and their idle holders looked stuck.

- **Only the commit waits.** Outcomes are accepted at once. Turning speculation off instead would still repeat the finished
  inputs of a lost worker.
- **The bundles are the replay's state.** A bundle with rows of the sample gets no answer, so its worker repeats it to the
  next coordinator, as it does with an attempt that was still running. Saving results in `--state` would not help an input
  that is longer than the time between takeovers.

With inputs of 6 s and a coordinator that is killed every 5 s, b96cbed committed nothing in 60 s. The first commit now comes
after 23 s, or 28 s with a random column. Each was run once.

## Inputs that outlast their workers

A replay started again after each loss, and 20 losses failed the job.

| Option | Verdict |
|---|---|
| Compare the first 16 rows after two losses | Built and reverted (9f342ad). It misses the number of rows, and committed 200 rows beside 400 |
| Proceed with a notice, as without a sample | Not built. The same change would pass |
| Compare each part with the stored rows | Not built. A part's `row_index` is unknown before all earlier ones are whole |
| Store parts, as any long input does (chosen) | The comparison is unchanged. Only losses without a new part count towards the 20 |

The role is in a part's digest. Otherwise the repetition that looks for random columns would read the first run's parts, and find none.
A new part also counts as progress for the trial, which was otherwise copied to a further worker after 15, 75 and 315 s.
After a loss, the two runs can have parts of different admitted workers. A difference between those at first passed as random: a review replaced the worker by one whose rows differ after the 100th, and committed 2,800 of its rows.
Taking the random fields only from the two repetitions covered a single change of the workers. A second review alternated them (changed, unchanged, changed), and committed 690 changed rows.
A resumed replay now repeats only the first 128 rows of each input, which use no part and so come from one route. That also saves two whole runs. A column that varies only in later rows then counts as different.
Only the number of rows still needs whole repetitions, which run if another field is random. Alternating workers can hide a difference in that number.

## Cost

Seconds for a job on two workers with a model that sleeps. Three runs of each kind ran side by side.

| Inputs | Without replay (`"keep"`) | With replay | Inputs replayed | Added |
|---|---|---|---|---|
| 2,400 of 0.5 s | 602.7 to 602.8 | 606.5 to 606.8 | 16 | 0.6% |
| 200 of 6 s | 602.6 to 604.2 | 610.9 to 614.0 | 3 | 1.4%, at worst 1.9% |

Two inputs always run, so a job of fewer than 100 equal inputs pays more than 2%. A random column that is not in
`volatile_columns` runs the sample twice.

## What the first version got wrong

A review by another model found these with new cases. All but the last are fixed.

- The result of a replay held a list, and peers group results in a dict. Every worker that wrote another one's replay
  crashed. The first tests had one worker.
- One input with a sentinel of 9,999 dominated the sample's norm, and hid a fivefold change of all others. The median
  input now counts as well. With the same limit, it refused probabilities near 0.0003 whose logits had the error of
  bfloat16, so its limit is 0.2.
- If every input of the second run failed, a random column counted as a difference. After 15 s the job now fails with the
  stage's error.
- A random field hid the other fields of its struct, and a random number of rows hid all columns.
- New executors fork from one server and share its hash seed, so `list(set(labels))` looked stable, and different from the
  table. The seed is now fixed.
- Compaction and VACUUM could delete the sample's files between its selection and the comparison.
- After a `"keep"` that had nothing to do, the new revision had no output to sample. With an equal fingerprint, the revision
  now starts at the first output.
- After an UPDATE and then OPTIMIZE, nothing in the live files shows the UPDATE. The job is refused, and `"keep"` accepts it.
