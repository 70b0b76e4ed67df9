# A stage is constructed once per process

**Problem.** A `filter` or `flat_map` that remembers rows drops a row that it gets again, after a failed call or a restart of its input. Release 187154c gave such rows
to a second instance in the same process, and looked for state that both instances shared: digests of instances, snapshots of modules and an analysis of installed packages
([filter state](bugs/filter-state.md), [second construction](bugs/second-construction.md)). Each fix found one more place. Of 36 programs with hidden state, 27 lost rows: nine
kinds of state, such as a queue of the standard library, a 2 MiB bitmap or a database named by the process id, each with a failed call and a restart, before an ordered stage and without one.

Whether an object is a cache or a set of seen keys is undecidable. Which process has had which input is a fact that the engine has.

## Options

| Option | Result |
|---|---|
| A fork after the constructor, as a snapshot | Rejected. The child hung after a warm-up of torch with 2 threads, of Polars, or of a thread pool. Two forks shared the constructor's SQLite file, so the second dropped the row. CUDA does not survive a fork (not run) |
| A new instance for each input | Rejected. It resets no module, and repeats a constructor that may not be repeatable |
| Only a contract that stages have no state | Runner-up. It needs no code, but filters that follow the earlier manual would lose rows silently |
| A new process for every repetition | Sound, but slow |
| **The same, but a used process may confirm a failure** | Chosen |

Seconds for a prototype, in one to three runs on two shared cores. The last four jobs have 1,000 inputs, of which 2% are invalid. All gave the right rows and entries.

| Job | 187154c | Every repetition | Chosen |
|---|---|---|---|
| A deduplicator before an ordered stage: 9,000 rows, 1% of failed calls | 0.7 to 1.1 | 2.5 | 1.7 to 5.2 |
| The decoder raises | 1.2 to 1.6 | 2.2 | 1.3 to 1.8 |
| The same, fused with a model that loads for 1 s | 1.4 to 1.9 | 15.0 | 1.5 to 1.6 |
| The same, with a decoder that starts in 2 s | 3.3 | 31.9 | 3.3 to 3.4 |
| That decoder, and a later `map_batches` raises | 3.5 to 3.8 | | 7.7 to 12.1 |

An earlier attempt with a process per instance took over 60 s, because each control and each confirmation got one. Neither commits a row.

## The rule

1. An executor with a user's blocking `filter` or `flat_map` keeps the positions and attempts that it has had (`executor/state_guard.py`). A second attempt of a position needs a new
   executor. That one knows no position, so one start serves all waiting retries.
2. If the position has failed in this executor, it first gets a dry run there. An error counts, and a success asks for the replacement.
3. A control may run in a used process, since its rows are discarded. A replay may not, and nothing may in an ordered class.
4. A failed call is repeated in a child with the executor's original environment and only that stage (`executor/retry_process.py`). The call is synchronous, so no row is deferred, and
   nothing waits before an ordered stage. Once a call of the child has raised, the child only confirms errors or keeps a filter's row. A new child computes any other result.
5. No child starts if a second copy does not fit beside one executor of each other stage, or if its constructor has failed. The input then starts again. An idle child ends when memory is short.

The finished code against 187154c, in seconds, with three alternating runs on two cores of a loaded machine. The rows and entries were right in all.

| Job | 187154c | Now | Constructions of the filter: 187154c, now |
|---|---|---|---|
| The deduplicator with 1% of failed calls | 0.6 to 0.7 | 1.8 to 2.4 | 134 to 149, 8 to 11 |
| The decoder raises | 1.0 to 1.1 | 1.0 to 1.4 | 14 to 23, 2 |
| Fused with a model | 1.4 | 1.3 | 35 to 44, 2 |
| With a decoder that starts in 2 s | 3.0 | 3.0 | 25 to 28, 2 |
| That decoder, and a later `map_batches` raises | 3.3 to 3.5 | 5.2 to 9.3 | 51 to 82, 4 to 6 |

The first job pays for starting children. In the last, each round of retries replaces an executor, because the stage that fails is in another one.

A child has not seen the input's earlier rows, so it keeps a duplicate that the executor would have dropped, and a later replay of that input has one row less. A stricter model gives the same difference, so the job is refused.
The executor's own verdict cannot be used instead: a failed call that has recorded its key and one that has not both raise, and the first [then drops a row that is no duplicate](bugs/recorded-then-failed.md).

## Wrong guesses

- **Any error of a used process confirms a failure.** A stage that asserts that it sees no key twice raises only because the process is used. An error now counts only if a
  process without that input has raised the same type on the same line.
- **The child is an ordinary subprocess.** Starting one made each error a possible outage, which needs 15 s of evidence: one test took 22 to 53 s instead of 3 s. It is now hidden from that check.
- **An exception can be pickled.** Many cannot be unpickled, such as one whose constructor has other parameters. The child sends the name, text and traceback.
- **A row that fails in 8 new children, and passes each time it is repeated there, shows a stage whose first call always fails.** An ordinary deduplicator does the same with an invalid
  row: it records the key, raises, and then drops the row. That input needs an entry, and the job must go on. The two differ only in other rows. So if an executor's first call has
  failed, its next row of another input that gives output is tried in new children, and the job fails if 8 of them raise at the first call and succeed at the second.
- **Such a fault can end the executor like any other.** Three faults in a row fail a job, but each new executor first finished a task, which reset the count. A broken contract is now reported at once.

## Limits

A row whose call fails once in every process, while other rows pass, cannot be told from an invalid one, and its input gets an entry.
Compare it with a stage that puts a placeholder into its cache, raises for an invalid row, and later yields the placeholder. Both raise at the row's first call in each process, give one row at every later call,
and give equal rows for a repeated valid row. So a rule that stores the first one's rows stores the placeholder too. Accepting a used child's rows once 14 new ones had failed, and a third call agreed, did store it.
So did 187154c, for a cache in a local module. `test_placeholder_of_an_invalid_row_is_not_stored` keeps that from returning.

No rule about processes makes deduplication across inputs exact. The input that has a key first may get an entry, or be deleted or replaced, after the other input has dropped its row.
That needs a shuffle or checkpoints of keyed state. The manual advises `DISTINCT` on the table instead.

An error in an ordered `flat_map` class restarts its input, which only a checkpoint of its state could avoid.

**Tests.** `tests/end_to_end/test_stage_state.py` and `test_stage_processes.py`.

## A stall that remains

An independent review restored an earlier test's workload: one input of 50 rows, of which every tenth raises `ConnectionError` once in each process. The earlier release repeated those calls in place and finished in seconds.
Now no process may compute them. Beside valid inputs, that input gets its entry after 85 s. Alone it was still running after 700 s and 738 failed calls. The likely cause, not traced, is the rule that a job does not stop while its first
output emits rows. Failing the job whenever a repeated row gives output would end it, but would also let one such input stop a job of millions.
