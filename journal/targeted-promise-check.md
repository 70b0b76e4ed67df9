# The promise check's targeted cases

**Problem.** [Random faults](promise-check.md) found none of the bugs that lost rows at ab58ba4. Each needs a trigger that a random schedule hardly ever produces, and that load never used most of the reference.

**Decision.** `python -m benchmarks.promise_check.targeted DIRECTORY [NAME]...` gives each trigger and each unchecked group of promises its own cluster of real processes, and compares the table with an exact expected one.
It uses the public API, the command line and outside readers. Only the helpers that start processes and servers are shared with the tests.
Adding these triggers to the random load was not built: three of them need a fault within one particular commit.

## Results

One run each, on three cores of a shared machine.

| Check | What it arranges | Release ab58ba4 | ccc255a9 |
|---|---|---|---|
| `slow_calls` | Calls of 20 s in a `filter` that remembers rows | **33 of 1,000 inputs lack rows** | No violation |
| `child_retries` | A call is repeated in a second process, and the next stage raises | **87 of 293 inputs have wrong rows** | No violation |
| `failing_parts` | 5% of the calls for 1,200 parts raise | **The job fails** | No violation |
| `changed_shards` | Workers reconnect while they deliver a rewritten shard | **2 of 3 jobs succeed with the old rows** | No violation |
| `restored_store` | A bucket returns to a backup during a job | **The next job is refused** | No violation |
| `mass_losses` | A third of six workers is killed five times | No violation | No violation |
| `worker_agreement` | One of three workers has another environment | **107 of 300 rows are wrong** | No violation |
| `change_detection` | Another version, a file that changes by 1%, `"keep"` and `"reprocess"` | **Kept rows are not replaced** | No violation |
| `column_types` | A minority type, an unsupported one, widening, and a violated schema | No violation | No violation |
| `fetching` | Throttled, missing, truncated and changed objects with signed URLs | No violation | No violation |
| `derived_outputs` | `read_results` and `store_files`, through a deletion and `vacuum` | No violation | No violation |
| `exports` | Four formats after jobs, a compaction and a deletion; a foreign target | No violation | No violation |
| `monitoring_and_token` | The status without a worker, the metrics, and another token or key | No violation | No violation |

Six workers cannot show the [saturation after mass losses](bugs/mass-loss.md) of ab58ba4, which needed 48. That check covers only the rows, the entries and the count of lost workers.

The random load also ran at ccc255a9, as `replacement` with seed 9101 and 800 inputs. It had no violation in 340 snapshots, under 16 faults and 72 killed deletions, and its peak was 570 of 640 MiB.

At 4db085b4, `ordered` with seed 9102 and 1,600 inputs had none in 283 snapshots, under 17 faults.

All 13 checks ran again at 74e36a2b. Only `worker_agreement` reported a violation, in six of six runs: its second job had the right rows, but ended after 6 s without the event `worker_excluded`.
That verdict takes 5 to 9 s, also at ccc255a9, and the worker commits nothing meanwhile. The job now has 5,700 new inputs instead of 300, and had the event in three of three runs.

## Coverage

| Group of promises | Random load | Targeted cases | Only the tests, or the [second load](promise-check.md#branches-stored-parts-watching-and-exports-from-ae9d7768-on) |
|---|---|---|---|
| Outcomes, atomic inputs, faults, standby | Yes | Mass losses, a restore | Polars and DuckDB as readers |
| The budget, a busy model | Sampled | | Paused supervisors, mapped files |
| Error entries | Seven kinds of invalid input, outages | Retries in a child, failing parts | Hourly retries, `max_error_rate` |
| The order of jobs | Priorities, resubmission | A restored table | Races between clusters, cancellation |
| Stages, parts, inputs | Ordered and async stages, retained batches, changed inputs | Slow calls, remembered rows, `split=`, shards | Reuse of stored parts, GPUs, selections |
| Worker agreement, change detection, column types, fetching, derived outputs, exports, monitoring, security | | One sequence each, without faults | Their other rules |
| Tools | Killed deletions, migration | `verify`, `compact`, `vacuum`, `delete` | Other writers, live copies |
| Media, scale | | | All |
