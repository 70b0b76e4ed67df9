# The stricter rules for files and code refused ordinary programs

**Found by** an independent test of [the rules for files](lazy-weights.md) and [for code](unnamed-code.md). Release ab58ba4 accepts each of these programs.

| Symptom | Cause | Fix |
|---|---|---|
| A pickled or registered class reads `config.SCALE`, and an edit of `config.REPORT_PATH` was refused | `import config` stood for the whole module | A reference has the attributes that follow a name |
| `volatile_values` did not exempt such a variable | One digest covered code and variables | Each variable has its own observation, which the table's names exempt |
| `"replay"` could not accept such an edit | Only a changed fingerprint made the replay strict | A changed code observation does too, until the replay has its verdict |
| An edit of a CLI command or an `atexit` function was refused | Any decorator or top-level call counted as a registry | The standard library is none. An object that the module creates counts if the stage reaches it |
| After the upgrade, a stage "no longer read" a file under `MPLCONFIGDIR` | The record required a file that had become exempt | A construction lists such files with the role "exempt", which satisfies a record and is not stored |
| A cache that a later stage, a generator or an async call fills was refused | Its entries were recorded as missing | A table records a missing file only if several inputs have looked for it. A write retracts it for all stages, and so does a read by its only input. An entry that only a replayed input lacks gets no vote |
| A library that a call compiles was refused after a job with a warm cache | That job recorded it as foreign | A confirmed own file stays own, and a stage may always write a shared library, which never counts as a download |
| `os.path.isfile(text)` took the supervisor over its budget | The tokens of a file name grow cubically | A name above `NAME_MAX` is not observed |

**Cost.** If only one input of a job looks for a missing file, as a cached loader in a single executor does, a later job may find that file. A registry that a module creates, and that a library finds by itself, is not followed.

**A subprocess is no download.** A file that a call built after any subprocess, such as a compiled engine, had to be equal on all workers. The gate sees each `connect` of an executor's descendants,
so a subprocess now counts only after one, of any address family. Without the gate it always counts. Tests: `test_file_that_a_subprocess_builds_without_a_connection_may_differ` and `test_download_of_a_subprocess_is_compared`.

**Not solved.** A file that a call builds after any connection makes the system calls of a download, and so does a session token. Undoing that rule would let downloaded weights change unnoticed, so the refusal stays, and names `volatile_files`.
[Reflection](reflection.md) and [`"keep"` without work](keep-without-work.md) were fixed later.
Omitting the unused code of a module that a function imports would change stored fingerprints.

**Failed attempt for flag files.** A positive test by the job's own code opened the file too, and one that was older than the run became binding. That refused `1.01 if exists(flag) else 1.0` after the flag had appeared.
It equally refused `if exists(flag): sleep(0.01)`, whether the flag had appeared or gone, and release ab58ba4 accepts that. Files that pause or throttle a stage make the same system calls as those that change its rows,
so only the rows tell them apart, and replay compares those. The attempt was not kept.

**Caches.** A file that is older than a worker's run, and that a call reads before any stage there has written it, is a cache in one program and weights in another. Only a later write shows which, and rows may be committed by then.
So a cache whose first writer has died, or whose writer is invisible without the gate, stays binding. [The options](../observed-files.md#a-missing-answer-must-not-exempt-a-file) are listed with the rule.

**Tests.** `tests/end_to_end/test_executed_code.py`, `test_binding_files.py`, `tests/coordinator/test_agreement.py`, and `tests/known_issues/test_change_detection.py`.
