# One value of another type blocked a table

**Found by** an independent test of suspected faults.

**Symptom.** Of 2,000 inputs that return a float, one returned `"N/A"`. Every run failed, and that input never got an entry. If it was committed first,
the column was text for good: converting the value, declaring the type and deleting the input did not help.

**Cause.** The first bundle fixed the type, a conflicting bundle ended the job, and nothing ever took a type back.

**Options.**

| Rule | Why not |
|---|---|
| The later input gets an entry | If the text comes first, 1,999 valid inputs get one |
| A fixed order of types, with text last | One number among labels would win |
| Hold the first commits until a type has a quorum | A column can get its first value at any time, and every job would commit later |
| The type of more inputs wins | Chosen |

**Fix.** A writer isolates the inputs that conflict with its schema, and now replaces its schema by the table's if they conflict. The coordinator sets isolated inputs aside,
and has those of any other conflicting bundle run again. When nothing else remains, `TypeMajority` counts the committed inputs with a value at the conflicting
path, and stops as soon as they are more. The inputs that were set aside then get entries. If the committed ones are fewer, one commit deletes them and changes the type,
and the run is opened again, so they get their entries in the same way. Current outputs of a finished job are deleted only under `on_change="reprocess"`.

With 1,000 conflicting inputs, and more than have an output, the check comes early, so that a changed pipeline does not run a whole manifest for nothing.
After a change of type it does not, because the former majority could arrive first and change it back.

An independent review of the first version found two faults. It added up all conflicting types, so 4 numbers, 3 strings and 3 lists changed the type for ever. Now only
types that one column can hold count together, and a job changes types at most four times. And it told a finished job's outputs by their file's name, which a compaction
can change. Now the index tells.

An independent test of the second version found four more:

| Fault | Now |
|---|---|
| A job with a `limit` deleted outputs that it did not process again | It deletes none |
| Two invalid inputs in different columns changed the types back and forth | Inputs that conflict in another column count for the table's type, and all counts precede the first change |
| A changed pipeline that returned text for every number replaced those outputs by entries, because the old outputs were more | Only outputs of the current pipeline justify entries |
| A wrong declaration counted the whole manifest as its majority | It counts the inputs without an output. That is an estimate, which applies only if the user has declared the type and passed `"reprocess"` |

A later review of the deletion, which was an exception to the promise that a job keeps its commits, found three more:

| Fault | Now |
|---|---|
| A job that stopped after the deletion left those inputs without an outcome | The same commit gives them error entries. Their versions are not the manifest's, so they are stale and any job runs them again |
| A job without `"reprocess"` deleted a finished job's outputs if their inputs had changed, and an unfinished job's outputs of a kept pipeline | Both need `"reprocess"` |
| A tie failed the job | Unless a finished job wrote the stored values, a fixed order decides, with text last |

One commit with the new type and the new outputs would need no exception at all. It was not built: the coordinator would have to hold the files of all conflicting inputs, across restarts.

**Limits.** A tie with a finished job's outputs fails the job, and so does a manifest in which no type has half of the outputs. Neither has a safe outcome: any type would
give at least half of those inputs entries, and nothing shows which one the user meant. `test_most_frequent_of_three_types_is_stored` is expected to fail.
An integer beyond 2^53 conflicts with floats, but the count cannot tell it from the column's other integers.

**Cost.** None without a conflict. With one, the coordinator reads that column until it has found more inputs than conflict, and after a change of type the inputs of both types run twice.

**Tests.** `tests/end_to_end/test_type_conflicts.py`, `tests/table/test_type_majority.py`, and two in `tests/coordinator/test_commits.py`.
