# Canaries of long inputs

## Problem

Every failure that counts needs a check, and a check ran three whole committed inputs. Two fatal inputs cost a run of the archive 1,079 of 6,151 core-seconds ([the archive target](archive-target.md)).
A check that took over 10 s was joined by another on a further worker every 10 s. A job never ended while no worker lived as long as a canary.

## Options

| Option | Result |
|---|---|
| End every canary after its first rows | Not built. A call that only later units make, or the end of a generator, can be down while the first rows pass. Valid inputs would get entries |
| Store the parts of canaries | Not built. Their rows would go to the writer and the store only to be deleted, and each check would cost as much as before |
| **Sample units, and run whole canaries once, for the failure that decides** | Chosen. Only errors that can be an outage, and exceptions after an input's first part, need that |
| **After a loss, run a whole check in slices** | Chosen. The coordinator keeps the index of the slice, and nothing is stored |

A sample has the first, the last and a random unit, and runs each call to its end. A sample that a filter drops shows nothing, and is followed by a whole check.
The intervals at which further workers join a running check now double. The canary that confirms a hang on a job's only worker skips the input's stored parts.

**What a sample misses.** A crash, a hang without sockets, or an exception without sockets in an input's first part, if a passing fault causes it in only a few units of every input.
The checks already preferred the shortest outputs, so a job with any short input had that limit before.

## Measured

Two workers of 2 cores ran six inputs of 200 rows of 0.2 s, in rows of `split=` of 4 s, and then a model. Row 110 of one input fails. Both stages sleep, and the machine had a load of 50 to 140. One run each.
The tail is the time from the last valid row to the job's end. Repeated rows are those of valid inputs; 640 to 800 of them are from the comparison of the workers before the first commit.

| Fault | Tail before; after | Repeated rows before; after | Attempts before; after |
|---|---|---|---|
| `MediaError` | 0; 0 s | 640; 800 | 2; 2 |
| The decoder crashes | 32; 12 s | 2,391; 980 | 3; 3 |
| The model crashes | 54; 14 s | 3,685; 980 | 6; 3 |
| The decoder hangs, `timeout_s=20` | 44; 43 s | 1,945; 920 | 2; 2 |
| The decoder raises `ValueError` | 45; 48 s | 3,666; 1,775 | 4; 4 |
| The model raises `ValueError` | 19; 35 s | 1,956; 1,648 | 3; 4 |
| The decoder raises `OSError` | 75; 75 to 98 s | 5,053; 1,869 to 1,960 | 7; 7 or 8, in three runs |

Sleeping executors run all parts of a canary at once, so these tails understate what whole canaries cost on busy cores. The repeated rows do not.

## What the tail still waits for

| Wait | Why it stays |
|---|---|
| A hang: 15 s, one `timeout_s` and one sample | Two timeouts must start 15 s apart, so that a short outage gives no entry |
| One attempt more than the failures that count | A first attempt does not identify its rows, which would cost every valid input a checksum per row |
| Each attempt runs the failed part up to its failure, three times if the call is repeated in place | That repetition is what lets a long input finish: see [transient errors in parts](bugs/transient-errors-in-parts.md) |
| One whole check for an exception | See above |

The attempts that confirm a failure start with the failed part, because the earlier ones are stored. Other executors meanwhile run later parts, whose results a valid input keeps.
Restricting such an attempt to the failed part was not built: every segment would need its unit, and the failure would come no sooner on a worker with a core for each part that was running.

With workers that each lived for 18 s and one canary of 24 s, a failure on a new worker got its whole check on later ones, and then did not count, because its own worker had shown no success.
Such a failure now gets a sample on its worker first. That job then ended after 72 s. Before the slices it had no entry after 270 s.

**A wrong guess.** The first version took 10 attempts and 115 s for the `OSError`. An executor's first row of an attempt has the key 0, and any other a checksum, so one invalid part looked like two rows.
A failure in a row of `split=` now has that row's index.
