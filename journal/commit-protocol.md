# The commit protocol

## Problem

One durable write must commit an input's rows, its error entry and the job's progress. A paused
coordinator must not commit after its successor has started, a lost reply must not commit twice, and
OPTIMIZE, VACUUM and log cleanup may run at any time. A day's job makes 86,000 commits and 430,000
files.

Figures marked *study* come from experiments made before the implementation (six shared cores, ext4,
deltalake 1.8.0, pyiceberg 0.12.0, pylance 15.0.0). The others are from the implementation, on 16
cores shared with other test runs.

## Table format (study)

| Format | Commit | Open |
|---|---|---|
| Delta, log entry written directly, 400,000 files | 2.1 ms | 0.8 s with all files |
| Delta through `deltalake`, 100,000 log entries | 386 ms | the same |
| Iceberg at 557 commits, no snapshot expiry | 783 ms | 2.7 s; 34 s with 400,000 files |
| Lance, 400,000 fragments | 1,545 ms | 0.96 s |

With default settings, all three libraries rebased a stale writer's commit and duplicated its rows.
So Headrace writes Delta log entries itself, with put-if-absent.

## Put-if-absent is not a fence

After log cleanup, a stale writer's put succeeds at a deleted version that no reader visits. In the
study's simulation, omitting a listing after the put gave duplicates in 32 of 500 runs and missing
inputs in 81.

The study resolved a conflict by reading the one conflicting entry: the same bytes mean committed,
an entry of another program means "try the next version". That entry can itself be a stale write at
a cleaned version, which hides the successor's epoch. The implementation instead puts a random nonce
in a `txn` action of each entry, and resolves every doubt in one way: replay the log, list it again
to confirm that no newer checkpoint covers what was read, and compare the nonce. The error table and
the epoch claim use the same function.

`txn` is the carrier because it survived checkpoints, cleanup, OPTIMIZE and VACUUM in the study.
`commitInfo` was lost to cleanup, file tags to OPTIMIZE, and `domainMetadata` needs writer version 7.

## Reading the log

`deltalake` could load the snapshot. Its import took 105 ms, its errors do not separate an outage
from a broken table, and its requests would bypass the store wrapper that retries, stops and injects
faults. The replay is short, so Headrace has its own. `deltalake` still writes checkpoints, in a
subprocess (2.6 s and 223 MB at 400,000 files in the study), and runs OPTIMIZE.

Sequential round trips, counted with 200 ms of latency in front of MinIO: 4 to open a new table, 9 to
reopen one, 3 per commit, 6 per commit with errors, 4 to finish.

## The error table

| Design (study, 500 simulated runs each) | Runs with duplicates | Runs with missing inputs |
|---|---|---|
| Derived from committed records (chosen) | 0 | 0 |
| Written from memory after the main commit | 0 | 256 |
| Own progress, only the main log fenced | 68 | 0 |
| Own progress, both logs fenced (two commit points) | 0 | 0 |

An error partition in the output table is atomic, but every reader tested returned its rows.

Errors are published inside the commit call. Publishing on a timer would make fewer files, but a
cancelled retry job would leave ids in both tables. Instead, a publication merges the small files
once there are 32.

## Checks

The tests inject a crash, a lost reply, a successor, or OPTIMIZE with full VACUUM and log cleanup at
every store operation of a short job. We assumed that this covered the protocol. Of ten planted
bugs, it missed three, each of which needs two events in one window: no second listing after a
replay, no refresh of the error table after the epoch claim, and no identity check before deleting
orphans. Each now has a test, and all ten are caught.

Two runs used real processes: two committers killed at random, a maintenance loop and a reader, with
1,500 inputs of which 30% of attempts failed and were retried.

| Maintenance | Kills | Maintenance rounds | Reads: correct, wrong, failed | Final tables |
|---|---|---|---|---|
| OPTIMIZE and checkpoint | 45 | 351 | 692, 0, 0 | correct |
| Also VACUUM and log cleanup, zero retention | 14 | 40 | 245, 0, 26 | correct |

The put-if-absent probe races four writes, 20 to 32 times on an object store. It always detects a store that ignores the condition,
but one that checks and then writes only if the writes overlap. On a slow store up to five races run at once ([why](archive-efficiency.md#what-each-change-gained)).
