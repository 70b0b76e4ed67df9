# One run for several tables

**Problem.** Frame embeddings, a transcript and a row of metadata took three jobs and three downloads, and a new model recomputed all of them (52 s instead of 15). A job becomes a tree with a table at each leaf. Each table must be exactly the one that its pipeline writes alone. This entry covers the coordinator, and [another](branches-dataflow.md) the workers.

## Independent commits

| Option | Verdict |
|---|---|
| One commit for all tables | Delta has no transaction over several tables, so it would be one log with lagging copies. Fingerprints, replay and deletion would be shared, and an unavailable table would block all |
| One job per table, sharing workers | Leases, attempts and failures would need a second layer that joins the jobs |
| **One run, with a `TableRun` per table** | The table format is unchanged. A linear pipeline is a run with one table, and has no path of its own |

The storage of a table gets `JobSpec.select_table`, the job that its pipeline would submit alone. So fingerprints, revisions and stored inputs are equal by construction. Each table has its own thread.

The one rule that keeps commits disjoint now holds per table: a bundle is accepted only if its positions are outstanding in that table. A mask on a lease is therefore only advice, and a stale one costs time.

**Only the final commit waits for the other tables.** It ends the table's generation, and the run's id covers the generations of all tables. An early final commit would make a takeover discard the stored parts and open files of the others. It would also leave later files of that table uncollected.

## The scope of a failure

The failure policy has one record per input, and decides from rounds of retries, which takes up to 10 minutes.

| Option | Verdict |
|---|---|
| A record per input and table | Two leases of one position, in every part of the policy and the scheduler |
| Retry for the tables below the stage, then lease the input for the rest | The healthy tables wait for the verdict. If the stage stops the job, they never get the input |
| Keep the first failure, and count it after the rest has run | A failure counts only if a canary passes right after it. Minutes later that proves nothing |
| **Turns: the rest runs first, and the failure is not counted** | Costs one attempt. The policy is unchanged, because it only sees failures whose stage is above all tables of the turn. Its verdict applies to exactly those |

Each turn ends with an outcome in one table at least, so an input has fewer splits than tables. If the table of a failure is unknown, as when the writer crashes, each table gets a turn of its own.

A lost worker names no stage. An input is therefore split when it first runs alone, and keeps its losses from turn to turn. Splitting only after the verdict would repeat the whole search for each table. In the scripted test, a fatal input costs at most 4 workers plus 2 for each table that it is fatal for. Counting one table's deaths for the next would halve that, but one chance loss would then give a healthy table an entry. One drawn tree has four tables and two such inputs, and needs 479 s where the simulator allows 300 (`--seed 6111 --branches --repeat-calls`).

A canary runs for one table below the failing stage that has work. The write stage has rounds per table, since one table's rows say nothing about another's.

**Cost.** An open circuit suspends workers for all branches. Letting the others run ahead would decode each input twice.

## A finished table without work

Adding a third model must call neither of the other two. A replay exists to keep rows of two pipelines out of one table. It does not audit old rows. If a table lacks no input, its positions are not outstanding, so no bundle is accepted for it, whatever its branch would compute. Its record changes only with a commit of outputs or with a verdict. Skipping its replay, its worker checks and its votes therefore cannot mix pipelines, and the next job that has an input for it does all three. The pipeline alone behaves the same.

| The table has no work, and | Its branch |
|---|---|
| the fingerprint differs | The job is refused, before any table is opened |
| `on_change="reprocess"`, or `"replay"` with another fingerprint | Runs its replay, which the user has asked for |
| an earlier release wrote the fingerprint | Does not run. Alone it would, to upgrade the fingerprint, but its next output does that too. Otherwise the first job after an upgrade would load every model |

Stages keep their indexes, and a mask says which are needed. Removing stages would have hidden them from the whole coordinator at once. But a takeover after one table's end would renumber them, and a table that ends during the run could not release its workers. A finished table's stages stay needed until the leases of that moment have ended, because a copy may still run for it.

That wait could last forever: a needed ordered stage without a worker keeps every attempt from starting, also those that were awaited. On real processes, a job stopped at 2,368 of 5,000 inputs after the finished branch's worker had left. So the awaited leases start again, for the other tables, once a stage of a finished table has no worker. After a takeover that repeats the attempts in flight. Not blocking them would be cheaper, but an attempt with a stale mask would then hold its rows for ever.

## One manifest, several versions

**Wrong guess:** a manifest does not depend on its table. The version of a local file includes the table's stamp of it, and the id of a shard or a signed URL comes from the table's history. With the first table's versions, a second table would later miss a replaced file, or process all files again. The source is listed once, and each table gets its own versions at the same positions. A job is refused if two tables have different ids for one URL. A shard's stored index serves all tables, and a digest that only one table needs is hidden from the others, where it would change the version.

A table whose shards must all be scanned again, as after a copy, takes the sample for its replay from the first that it has indexed before. At first only the first table chose the order, and all tables sampled the first shard, so a second table skipped its replay and accepted a changed model. Each table's shard is now scanned first, and its sample waits for that shard.

`limit` applies to each table, like everything else. The first N inputs of the union would give a table fewer than its pipeline alone.

## Order

A job takes a ticket in each table, and starts once it is the first in all. One coordinator takes them under locks, so only two coordinators can give two jobs opposite orders. The job that finds the other among its predecessors in another table fails instead of waiting 10 minutes. A result in any table ends the job, because it is written only after the last commit to all.

## Figures

Five cores of a shared machine; three alternating runs where there are three numbers.

| | Before | After |
|---|---|---|
| Linear job of 20 inputs on a running cluster, median of 15 | 0.40, 0.55, 0.50 s | 0.45, 0.55, 0.49 s |
| Linear job of 300,000 trivial inputs | 6.6, 8.0, 7.8 s | 7.5, 8.2, 7.6 s |
| Cores of the state machine, 1,000 scripted workers (simulated) | 0.069, 0.062, 0.053 | 0.071, 0.061, 0.072 |
| 20 inputs into 3 and 16 tables | | 0.6 and 1.2 s |
| A fourth table beside three finished ones, 300,000 inputs | | 8.0 s, against 7.6 s alone |
| Listing 400 local files of 3 MB for four tables | 4.4 s, when each table read its own digests | 1.4 s, against 1.3 s for one |

## Bugs on the way

- Uploads to one table counted as proof that the store works, which would have excluded the workers that waited for another. The evidence is per table now.
- Each table read the first bytes of its sampled objects at its final commit, so four tables sent each of eight clips five times. They share the digests.
- Drawn trees showed two faults of the [base rate](base-rate.md) that linear jobs have too.

**Tests.** `tests/coordinator/test_branches.py` and `test_branch_checks.py`, `tests/end_to_end/test_combined_tables.py`, `tests/faults/test_branches.py`, and `python -m simulation --branches`.
