# Rolling upgrades

## Problem

An upgrade stopped every process. Each release was 0.1.0, and the protocol's number was raised by hand: 477185e and 52cf5c4 both had 1, across 953 changed lines in `protocol/`.
A new worker exited at an old coordinator's handshake, which is a crash loop under a service manager. An old worker kept its run and dialed five times a second, unseen by the status. A waiting client failed.

Reading the agreement showed another fault: a job's libraries, which include Headrace's own source, bind it across restarts. A job that had committed a row would exclude all upgraded workers, and fail.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Two releases in one cluster | Only the coordinator's computes, and the others wait | Compatibility with the previous release would keep all workers busy. But built-in stages are pickled by reference and their pixels can change, so one input could mix both, and each message would need two forms |
| A worker of another release | It stays connected. With another protocol it sends `AwaitUpgrade`, which the coordinator turns into the registration of a worker with a fault | An exit with a distinct code is still a crash loop, and hides the worker from the status |
| Its finished bundles | The outgoing coordinator [commits them](#draining-before-the-coordinator-changes). The next one discards any others, which costs at most the age of a file | Committing them would freeze the messages of bundles and observations for good |
| The protocol version | A digest of the names, tags, fields and types of all messages, in the handshake's 16 bits | A digest of the source would change with each comment, and refuse clients needlessly. A constant that a test checks can be updated without a thought. A collision (1 in 65,280) admits no worker, since releases are compared too |
| Clients | Only a submission needs an equal protocol | Refusing all requests ends each `headrace run` that waits during an upgrade. Accepting all lets a coordinator ignore an option that it does not know |
| A job's libraries | They bind only under the release that accepted them. New workers vote again, and replay checks their rows | Exempting only Headrace would fail the job when the new image has another numpy |
| An installation over a running worker | It drains and exits with 0, when it is idle or an executor reports its imports | That report had the new digest, so the worker differed from the job, which failed if all workers shared the directory |
| An older standby | It stands by while the newest index is from a later version with another protocol or format | It used to claim the term before reading, so it would fence the new coordinator and then exit, or run a job without its unknown options. A coordinator without workers offers its lease after 15 s, so this needs no crash |

A patch release with the same messages can therefore fail over in both directions.

The first digest imported `asyncio` through two transport modules, and cost each client 80 ms. Their messages are now in `protocol/messages/`.

## Draining before the coordinator changes

A worker learns of the other release only from the new coordinator, which can accept nothing from it. So it discarded its open bundle, of up to 45 s, and its running inputs.

| Option | Result |
|---|---|
| The worker drains after that | Nobody could commit its output |
| It stores its parts for the new release | One input would have rows of both releases |
| Each SIGTERM of a coordinator drains its workers | A restart with the same release now loses nothing, and would then load all models again |
| **SIGTERM drains them if a worker of another release waits, or another release is installed** | Chosen. It is the drain of a move between jobs, so no message is new |
| A longer grace period than that of a move | Not built. A recording can take minutes, during which the new workers and the drained ones would be idle |

One old worker with calls of 0.2 s, and a coordinator that stops 40 to 45 s into the job. Three alternating runs on one shared core:

| | Finished calls that were discarded | The coordinator's exit |
|---|---|---|
| Without the drain (SIGINT) | 534 of 2,246, 150 of 1,905, 123 of 1,793 | 0.04 to 0.05 s |
| With it | 0 of 1,856, 0 of 1,905, 0 of 1,751 | 0.3 to 1.4 s |

A coordinator that is replaced before any worker, on another installation, sees no sign of the upgrade and does not drain.
