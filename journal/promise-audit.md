# Where the manual promised less than the brief or release 187154c

A review of ab58ba4 listed 32 such places. Each was compared with the code, its tests and this journal. "Row" is a row of the [known issues](../docs/known-issues.md).

| | The weaker promise | Now |
|---|---|---|
| 1 | Only a job that succeeds has an outcome for every input | Stays. A stage that fails for every input [equals an outage](bugs/partial-outages.md), in which valid inputs must get no entries. `max_error_rate=1` records them |
| 2 | An output is withdrawn in a conflict of types; the error table lags | Stays. A column has one type, so [the first output or all later ones must yield](bugs/conflicting-types.md); the same commit gives the withdrawn input an entry. Two Delta logs [have no common commit](commit-protocol.md#the-error-table) |
| 3 | Valid inputs can get entries | Rows |
| 4 | Assumptions excused wrong rows | [Lazy weights](bugs/lazy-weights.md), [first workers](bugs/first-commit-check.md) and [joined videos](bugs/later-parts.md) are fixed, and their remainders are rows |
| 5 | Replay misses rare changes and floats within 3%; unchecked workers | A new row, since [half precision differs as much](replay.md#the-tolerance) and [a larger sample refused valid jobs](bugs/undetected-changes.md). The workers have rows |
| 6 | Globs of the table, and Parquet or WebDataset exports, are not atomic | Stays. A directory listing has no commit that could swap several files. The Delta table keeps the promise |
| 7 | Some memory is outside the budget | Rows, with [attempts](bugs/tmpfs-files.md). Poll mode is an opt-out of the gate. GPUs, and the export's client that rebuilds Lance indexes, are no worker's memory |
| 8 | A fatal input kills five workers | Row, with [a proof](bugs/last-worker.md) |
| 9 | Faults fail jobs | [Replay outlasts its workers](bugs/long-input-checks.md) no more. A stage that is down for 10 minutes is case 1, and 404 for 15 s [a row](bugs/gateway-responses.md) |
| 10 | Jobs may never end, or stall in a partition | Restored by the [progress deadline](progress-deadline.md) and [relays](bugs/partition-stalls.md). A fatal input under churn and ordered restarts are rows |
| 11 | Invalid inputs left models 74 to 84% busy | [0.85 to 0.91](bugs/idle-models.md#on-dedicated-cores) on dedicated cores. Small allocations are a row. Without enough inputs or memory, no schedule fills every slot |
| 12 | The scale was measured for 20 minutes, and on no real cloud store | Still so, and the manual says it |
| 13 | Known issues had become assumptions or rules for stages | Each is a row again, except weights under a stable path and seeds in constructors, which are fixed |
| 14 | Equal first workers and constant sidecars were assumed | Restored: [first workers are compared](bugs/first-commit-check.md), and [parts never mix sidecars](bugs/changed-sidecar.md) |
| 15 | The failure policy was "tuning, not promises" | Restored |
| 16 | A `filter` may remember only its input; a row that raises once per process | Rows, with [proofs](stage-state.md) |
| 17 | A wrong result type fails the job | Restored for `None`. Other types [gave valid inputs entries](bugs/dropped-batch-rows.md), and take a change of the program |
| 18 | Other shards commit before a damaged one fails the job | Stays, as the [cost of starting at once](growing-manifest.md). That shard has no outcome, and `--dry-run` checks first |
| 19 | Large copies of local inputs refuse a job | Stays. [Only a digest tells a copy from a replacement](bugs/replaced-file.md) |
| 20 | `submit` blocks in an outage of the store | Stays, as the [cost of an order without clocks](job-tickets.md) |
| 21 | Sampling a remote MP4 file downloads it | Stays. [Reading less gave wrong pixels](remote-mp4.md#options) |
| 22 | Spare executors can exceed `resources` | Stays, as the [cost of a busy model](stalled-calls.md). `max_concurrency` is strict |
| 23 | The fingerprint can refuse unchanged pipelines | Rows. Its [exemptions hid changes](fingerprint-without-exemptions.md) |
| 24 | Equal bytes of `store_files` are stored once for each input | Stays. [A shared object cannot be erased](bugs/stored-files-remain.md) |
| 25 | A statistical test decides `WorkerLost` | Stays. The earlier rule [gave entries under churn](base-rate.md) |
| 26 | Takeovers and moves had no times | Restored |
| 27 | The rotated batches had no schedule | Restored, for one executor of each worker |
| 28 | Three statements on memory were dropped | The immediate refusal and the kept changes of a mapping are restored. The eighth of the budget is in a row |
| 29 | The limits of handshakes, and replayed messages, were dropped | Restored |
| 30 | Errors might hold credentials; metadata holds keys and digests | The first is restored, and the others are rows |
| 31 | Both tables from the start, and a safe retention of zero, were dropped | Restored |
| 32 | Resized JPEG pixels differ by one level | Stays, as the [cost of a faster scaler](jpeg-decoding.md#the-scaler), with an upgrade step |

## Admitted bugs that had no row

These have a row and a test in `tests/known_issues/test_ambiguous_evidence.py` now, as does case 5.

| Bug | Why it stays |
|---|---|
| A transient error restarts the input of a decoder without parts | An exception ends a generator, and the brief excludes checkpoints. Skipping the rows that it has yielded would compute them again all the same |
| A `flat_map` whose first call raises in each process fails the job | [An attempt lost rows](bugs/fallback-after-error.md) |
| Without `--state`, a job fails if a later one commits before its client returns | It might replace that job's outcomes with older ones. Running only its other inputs would need the ticket of each outcome in the index, which was not tried |
| A FLAC file's first segment counts as truncated | [Its bytes are those of a truncated file](media-damage.md) |

The coordinator's growth of [1.7 MiB per hour](three-thousand-real-workers.md#slow-growth) has neither, since no short test reproduces it.
