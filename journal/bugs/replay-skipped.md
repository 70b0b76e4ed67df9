# Replay was skipped or compared nothing, so two models mixed in one table

**Found by** four independent tests of changed pipelines and of faults. In each form, new weights at the same path were accepted.

| Form | Cause | Fix |
|---|---|---|
| The manifest lists only new clips | Replay knew no committed input | The table stores the source rows of a few, which a job leases at positions after its manifest |
| Urgent jobs took the worker six times | A lost sample counted as one that cannot run | A move to another job is no loss. After 20 other losses, the job fails |
| A filter keeps one input in 100 | All 64 candidates had no rows | The search widens to 4,096 and 65,536 candidates |
| The model is down at the start, behind a filter | An input without rows showed that the stages work | Only rows show that. The wait for them ends after 120 s, since outputs without rows can fill the workers |
| A Unix time moves by a year | The limit was 3% of the norm | For doubles with a large offset, it is 3% of the spread |

**Stored inputs.** `_headrace/replay.json` is outside the commit protocol: an entry counts only if the index has its version. It is JSON, since a
pickle would turn write access to a table into code on workers. An input whose id or URI the manifest lists is left out, because a weekly
directory may be overwritten. A table of a55ee90 gets the object with its next output.

A replayed input keeps the rows that a deduplicating filter had dropped. If a filter fills a container, a stored input may therefore have more
rows, one of which must match the first stored row. Listed inputs are refused as before: accepting them would also accept a laxer model.

**Regressions of the first version,** found by an independent test of it. A `time.time()` column was refused after 6 minutes: the current time is
now accepted. Close doubles below 2^24 were compared by their spread too, which refused a model's percentages in bfloat16: that rule is gone,
so coordinates have the limit of 3% again. A stored input on a dead host held all commits: a child process of the coordinator now opens the remote objects
first. An unlisted input that this week's lookup file omits had no rows, and refused the job: it is now skipped,
unless another input of its job still has rows, which shows a stricter filter. If none has, the job says that nothing was compared.
Whole rows leaked columns that the pipeline drops, and a longer list of secret names did not cure that: only the values in `docs/reference/security.md` are stored.
A connection string and a sentence that starts with `/` passed as file URIs, so a path with whitespace or punctuation such as `;` or `@` now counts as text.
Any other is replayed as an `OmittedValue`, which fails its input if a stage uses it, so that it causes no refusal.
Conversions, operators and methods raise `LookupError` too, because stages catch `TypeError` to return a default, which refused an unchanged pipeline.
See [bug-unlisted-replay.md](unlisted-replay.md) for `except Exception` and `type(value)`. A `BaseException` was rejected, since it would hang a stage's `multiprocessing` pool.

**Rejected.** Refusing a job without a sample breaks the weekly routine on every existing table. Using the spread for all floats refuses two
close scores of a model in half precision.

**Cost.** A read and up to two writes of one object per job, and a scan of the manifest's ids if it lists few committed inputs. Weekly jobs now run
up to 16 earlier clips. Their dates, timestamps and columns named like `week` are not compared, but any other column that changes with each job must be in `volatile_columns`. The table holds the URIs and numbers of up to 48 inputs.

**Limit.** An unlisted input is not replayed if it is a WebDataset sample (a deleted shard failed the job), has a signed URL, or a stage reads a text column that is not in the output. A change outside the fingerprint that affects few inputs still passes: a larger sample would
refuse real models, some of whose labels flip on other hardware.

**Test.** `tests/end_to_end/test_replay.py`, `tests/coordinator/test_replay.py`, `tests/table/test_stored_inputs.py` and `test_comparison.py`.
