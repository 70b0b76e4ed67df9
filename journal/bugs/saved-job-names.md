# Saved jobs of earlier releases failed after the upgrade

**Found by** an independent test of the operator's tools, and by a matrix of 25 pipelines on five releases: half of the inputs with the old release, a queued job, the upgrade, and then the unchanged program with a new input.

| Job | Symptom | Cause | Fix |
|---|---|---|---|
| `read_results`, or a stage that imports `read_outputs` or `delete_inputs` | `ModuleNotFoundError` | Its pickle names a module that has moved | Four modules at the old paths export those names |
| Of 187154c, with a class of the script that holds an environment value | `AttributeError` when a pickle needs the class | `load_with_environment` was deleted with the feature | It is back, and only saved jobs call it |
| Of a55ee90, whose local module has a `threading.Event`, a `threading.local` or a model that cannot be sent | "has another value on the client than on a worker" | The job has only a digest of such a value, and later releases hash more | An executor also computes the earlier form |
| An unchanged stage on a table of 52cf5c4, with an attribute that calls only overwrite, or a name that a function imports as `global` | Refused | That release took neither for a cache | `LegacyWalker` does the same |

**Rejected.** A `find_class` with a table of moves: stages are unpickled in five places, three of them nested in a pickle, and in the child processes of a stage.

**Cost.** A variable that cannot be sent, and that differs, is hashed twice before the job fails.

**Limit.** cloudpickle also names each imported submodule of a global package whose path occurs among a function's names, as `headrace.table.layout` does for one that uses `hr`, `x.table` and `y.layout`.
The list omits those accidents. No program of the matrix had one.

**Tests.** `tests/faults/test_released_programs.py` resumes a half-finished job of each release for every source, every built-in stage and a subclass of each decoder.
`tests/pipeline/test_released_names.py` has each name that the real pickles, the picklers' source and the public API of a release contain. `tests/pipeline/test_fingerprint_legacy.py`.
