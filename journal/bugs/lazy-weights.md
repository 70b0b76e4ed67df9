# Two models shared a table through the files of calls

**Found by** a review of the design and an independent test of weekly use. Three of the cases were known issues.

**Symptom.** A second job succeeded with other weights, if a call had loaded them after 64 sidecars or together with a changed input, had downloaded them, or read them in mode `a+`.
So did a job whose file was deleted, or had been empty. One of three workers lacked an optional `gain.json`, and 109 of 300 rows were wrong.

**Cause.** The observer treated "unknown" as "need not be compared". A file with one reader counted as its sidecar, one that a stage had written as temporary, and a missing or empty one as nothing.

**Fix.** A call's file is binding unless its input names it.

| Case | Rule |
|---|---|
| Naming | The path has a component of the id or of a value in the source row, or its stem, ignoring leading zeros. What another input has too, such as a directory, does not count. A transfer carries the source row, so the verdict does not depend on the worker |
| A cached model that a column names | It becomes binding when a second input with that value passes the executor, with or without an open |
| A file that a call writes, reads and leaves | It is recorded without a vote, and a later job that finds it must find the same content. It is retracted if an executor writes it again after reading it, or if two workers have computed other contents |
| A download | If the executor has made a connection, and two inputs have read one version, it is compared like any file |
| Missing | A value, if the file is still missing when the call's rows leave, and no stage has written it. `os.path.exists` and its relatives try an open after a negative answer, so that they are seen |
| Empty | A value. An open for update that leaves its file empty is no write |
| `a+` | A read, if the file has not grown by the time of the call's rows. Growth means the same inode, with the old content as a prefix |
| `a` on another worker | The query names the version, so the one that the open has found stays foreign everywhere |

[Two earlier designs](../observed-files.md#a-second-attempt-at-lazily-loaded-models) were reverted. The naming rule had lost the model after 80 sidecars, because both shared one quota, and the one that a column names.
Each class of file now has its own quota.

**Rejected.** The review's spike made every file binding that two inputs read with one stamp. By reading, that fails a job whose cache has two hits before a write, so an own file stays retractable.
Filtering `stat` in the gate would see native tests too, but would suspend each of the thousands that an import makes. Checking the recorded paths when a job starts would refuse a moved checkout and a cold cache.

**What failed.** Without the gate, checks lag behind the executor. A log in mode `a+` was recorded in one state, its growth was attributed to a subprocess, and the next job was refused. Each own append now retracts the record.

**Cost.** An edited sidecar with a computed name, such as a hash, is refused until it is in `volatile_files`. Up to 1,024 such files per stage get a vote.

**A full record.** After 1,024 files with computed names, a model that one call loaded was not recorded. A file whose path is in the stage's code or values, or in the Hugging Face cache, now takes an entry of the shared files then.

**Not solved.** Without the gate, native opens are invisible. For each other case, two programs make the same system calls and need different answers.

| Must be refused after a change | Must be accepted | Why no cheap rule separates them |
|---|---|---|
| The 1,025th file with a computed path is opened once, and its content serves later inputs | It serves only its own input, as do 40 million others | Only an executor per input shows the difference, and no bounded record holds all files |
| A call downloads weights to a temporary file, loads them and deletes the file | It does so with its input's URL, or with a token | Equal content in two executors is no proof, since two first inputs may be copies of one clip. A download into memory has no file at all, so replay is the check for both |
| `max(glob("weights*"))` opens a new file after a listing | `glob(f"{video}*")` opens a new video's annotations, which its clips share | Binding the listing, or each new shared file, refuses every week's new inputs of the second program |

Weights that a call picks by a changing path look like a model per language. Nor does it help that the recorded file is no longer opened: a cached loader of `max(glob("blocklist-*"))`, which gets a new file each week,
makes exactly the system calls of `max(glob("weights-*"))`, and the manual of ab58ba4 accepts it ("a new path is a new file"). Refusing a new file of a replayed input would miss every loader that caches, because a new input usually opens the file first.

**Failed attempt for poll mode.** A file that changed during its reader's input counted as foreign unless Python code had written it. The replaced lookup file was then found. But a stage that runs `sh -c 'echo ... > scratch'` and reads
that file failed its job, as would any use of `ffmpeg` or `cv2.imwrite` with one path. Without the gate, both programs show the same opens and the same new stamp. It was not kept.

**Tests.** `tests/end_to_end/test_binding_files.py`, `test_lazy_models.py`, `test_scratch_files.py`, `tests/worker/test_input_names.py`.
