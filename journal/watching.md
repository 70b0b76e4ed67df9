# Watching a source

## Problem

A loop around `submit` is correct, but each job loads its models and replays again. With a model that
loads in 6 s, two new clips took 10 s on a warm cluster. Jobs of 2 and 4 inputs took 3 and 4 of 8 workers from a
large job, whose rate fell from 80 to 41-63 rows/s for 15 s. An empty inbox failed the job.

## Options

Only the last one was built and measured.

| Option | Why not |
|---|---|
| One ordinary run per poll, and executors that outlive a run | The worker's state, its writer and the guard of stateful stages all belong to one run. One slow input would delay the next poll, and each round would open the table, replay and list its files |
| Append new ids, and reopen the run for a changed one | A new run loads the models again, and every file that is still being written is a changed input |
| `ManifestAppender`, with a rule by which a changed row supersedes a finished id | It compares a row with earlier rows of the run. Only the tables know whether `unique_by` promotes a row, which table lacks it, and what an earlier coordinator has done. Its open leases also suspend what a job does at its end: small bundles, prompt commits, the short outage window |
| **Compare each listing with the tables, and append what they lack** | Chosen |

## The mechanism

A poll does what a job's start does: it lists, audits, joins with each table's index, and applies `unique_by`. The rows
that a table lacks are copied to the end of the run's manifest, and from there take the path of a [growing manifest](growing-manifest.md).

- **The tables are the only record.** A poll that fails, or sees half of a manifest, loses nothing. A takeover needs only the [rows of unfinished inputs](bugs/found-inputs-after-restart.md).
- **No id has two live positions.** A position is live until every table has committed it, and a row with a live id is not appended. If its version
  differs, the live position is dropped unless its outcome is accepted, and a later poll appends the row. Live ids are matched against all rows and not
  only the needed ones. Otherwise a row that changes and changes back would leave the middle version in the table.
- **A row must be equal in two listings 2 s apart.** This is no proof that a writer has finished. It saves work, and keeps a truncated last line of a
  manifest out of the error table. An outcome for half of a file is replaced like any other changed input.
- **The run is complete whenever it is idle,** and only omits its final commit. So bundles close and commit at once, and the job's demand for workers is 0.
- **A changed input leaves the samples and canaries,** or a joining worker would differ from its stored rows.
- **A comparison is skipped** while the listing's fingerprint, the number of error entries and the idleness are those of one that left nothing to do.
- **Only appended rows cost memory.** At 2^32 positions or 50,000 appended parts the job opens a new run, as after a takeover.

## Rules for a job without an end

| Rule | Reason |
|---|---|
| `max_error_rate` stops the job only after 1,000 outcomes. Entries are committed whenever it is idle | One invalid input among the first two would otherwise stop it |
| A stage that fails for every input holds them and never stops the job | The first file of an inbox may be invalid, and an ended job would not see the second |
| A job, deletion or compaction for the same table fails with the command that stops the watching job | It would wait for ever. Yielding needs a new ticket for a job that has opened the table, which the fencing forbids |
| It asks for one worker per input, without the spare one for a copy | That worker would leave another job and load the models for nothing |
| `read_results`, `read_webdataset` and `from_items` are refused | The first deletes withdrawn inputs at a job's end, the second has its shards listed by workers, and the third cannot change |

## Measurements

One worker and its coordinator shared three cores with other processes. Latency is from the write to the commit, and includes the wait for the poll.

| Source | `watch_s` | Latency of new and changed inputs |
|---|---|---|
| A few files, a model that loads in 6 s, also after 130 s without inputs | 1 | 2.3 to 3.2 s (9 inputs), and 6.1 s beside a held invalid input |
| A Parquet manifest of 1,000,000 rows | 5 | 7.8 to 11.2 s (6 inputs) |
| 100,000 local files | 5 | 7.8 to 13.0 s (6 inputs) |

| Source of 100 inputs, polled without a pause | The coordinator's resident memory |
|---|---|
| `read_files` | 111 MiB after 2,150 polls, and 112 after 12,050 |
| A CSV manifest | 179 MiB after 4,750 polls, 183 after 15,300 and 189 after 30,500. Neither `tracemalloc` nor Arrow's pool shows growth over 1,500 polls |
| The same with a new thread for each poll, as first built | Between 197 and 244 MiB |

That growth was no leak, and a wrong guess had been Arrow's allocator. Each read of a text manifest left two reference cycles: the stored exceptions of the rows that are no header, and a
`csv.reader` with a method of its owner. The coordinator collects garbage only after 100,000 allocations, so `tracemalloc` showed 56 MiB of readers before a collection and 2 MiB after it.

| The coordinator's anonymous memory, with a CSV manifest of 100 inputs; one run each | With the cycles | Without |
|---|---|---|
| Polls that find nothing | 111 MiB after 3,758, and 120 after 16,780 | 55 MiB after 2,441, and 57 after 10,787 |
| One new input per commit | Not measured without `tracemalloc` | 53 MiB after 218 commits, 62 after 1,249, and 62 after 2,272 |

The rest are caches that fill, and about 25 Python objects for each appended part, which the new run at 50,000 parts releases.

Appended inputs have no replacement groups. Changing all of 150,000 inputs with 2 KB each took 12.3 s and wrote 540 MB, against 10.4 s and 295 MB in an ordinary job.

A wrong guess: removing changed inputs from the samples was not enough. A worker that had already differed on one kept its verdict, and could fail the job.
A poll now voids that verdict, and one is made within 30 s while all workers differ.

That still let a difference act before the next poll. It excluded a healthy worker for 30 s, refused the pipeline if no worker had matched yet, and failed the job if the
difference was a sidecar's digest.

| Option | Result |
|---|---|
| Poll before each check | Not built. An input can still change while the model loads |
| Let a canary read any changed file of its own input | Not built. That file may be a lazily loaded model |
| Undo the consequence at the next poll | Built only for exclusions, since a manifest can list a new version later than its file changes. A failed job cannot be undone |
| **A difference in rows or in such a file counts only after a poll that starts later** | Chosen. The poll is due within 2 s. If a compared input has changed, the check starts again without it |

A review then rewrote all 24 inputs of a job at once. That revoked a wrong worker's exclusion just when no row could be compared, and it committed 13 rows unchecked. An excluded worker now awaits the next commit
while an admitted one can make it. An empty sample had also been cached for ten minutes, so that no worker was checked in that time.

## Assumptions of finite jobs that were false

| Assumption | Effect | Now |
|---|---|---|
| A file that was written after the run's start is a stage's scratch file | A lookup file that was replaced before the first input was never observed, so the table mixed three of its versions | No file is scratch if it was written between the constructions and the first task |
| An accepted file holds for the whole job | A sidecar that changed with its input failed the job | The workers vote on it again |
| Each input of the manifest can run again | A change of a column's type deleted the rows of an input that had left the inbox | The source is listed first |
| The manifest's outputs represent the table | After a restart with an empty inbox, one input of another type was a majority, and failed the job | The table's inputs are counted |
| The job's end deletes unused parts | Those of superseded inputs and earlier runs stayed | The first are deleted at once, and the second when the job is idle |
