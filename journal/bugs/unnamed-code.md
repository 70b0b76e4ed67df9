# Edited code and two settings escaped the fingerprint

**Found by** an independent test of weekly use, and a reading of this journal.

**Symptom.** With `torch.load` of a whole model and an edited `forward`, one table held embeddings that were 24% apart. Edits also passed for a module that a config file names, a model in the registry of timm, and a `.py` file
that a stage runs from its own package. So did a new `torch.manual_seed`, and a new float that was near the machine's uptime.

**Cause.** The fingerprint follows names in code, but all local sources were exempt from observation as if it covered them.

**Fix.** The executor reports what the stage reaches by data, and the table records a digest for each, like a file.

| Reference | How it is seen | Digest |
|---|---|---|
| A class in a pickle | The audit event `pickle.find_class`, unless the engine unpickles | The definition's syntax, and that of all local code that it mentions. For the script, the client's walk |
| `import_module`, `__import__` | A wrapper, and the audit event `import` | The same for the whole module |
| A registry | A decorator outside the standard library that returns its argument, a base with `__init_subclass__`, or a top-level call with the definition | The same for that definition |
| A source file that is opened but not imported | The gate | Its syntax |
| The script's seed of torch | The constructor has advanced the generator before any seed of its own | The state |

An observation needs no upgrade step, since a table without it adopts it. In the fingerprint, the seed would have refused every seeded script once, and each one whose constructor never draws.
The seed now also applies if the constructor imports torch. A float counts as a reading of the clock only if it has five to nine decimals.

**Rejected.** A digest of each loaded module would refuse edits of unused code. Tracing the executed functions is exact, but Python 3.11 has only `sys.setprofile`, which costs a callback for every call.
Dropping the rule for the uptime would refuse a stage that reads a `perf_counter` of the script, which the manual allows.

**Cost.** An executor parses the local modules that it has imported. An edit of a registered model is refused even if the stage uses another one.

**Not solved.** A setting that is today's date in each run has the type and value of a start time, so a rule that refuses one refuses both.
`row["day"] < TODAY` must be refused on the next day, and `{"processed_on": TODAY}` accepted, as the manual of ab58ba4 promises. In an attempt, a date without an hour counted as a setting. The first was then compared,
but `test_start_time_as_text_matches_any_start_time_but_no_constant` failed: every table with the second would refuse its unchanged script each day. Counting only the operand of a comparison would
still refuse `if row["day"] > TODAY: raise`. It was not kept.

Weights that a call draws from a global generator differ between executors. `@cache def get_weight(): return random.random()` must be equal in all of them, and `@cache def get_suffix(): return random.random()`, which names a scratch file,
must differ. Both draw once, in the first call, with the same bytecode. Giving both the script's state [made 391 of 400 rows wrong](script-values.md) for constructors, and refusing both would refuse a retry's jitter in every seeded script.

**Tests.** `tests/end_to_end/test_executed_code.py`, `tests/pipeline/test_process_values.py`, `tests/executor/test_seeding.py`.
