# The files that a stage reads are observed, not guessed

**Problem.** The client searched a stage's strings for paths with a model's suffix, and hashed those files if their tensors had a name such as `weight`
(`bugs/model-file-checksums.md`). Replay covered the rest with 16 inputs and a tolerance of 3%. Ten expected failures showed new weights that both missed: a change to one input
in 1,000 or of 1%, a widened column, a signed URL, a shard, a cache. A lookup file with a column `weight` was refused. No rule about a file's form tells weights from this week's data.

**Decision.** Every local file that a stage opens is part of the pipeline, and the user lists the exceptions once, in `volatile_files`.

## Which mechanism sees the weights

| Loader | seccomp | Audit hook | `/proc/PID/maps` |
|---|---|---|---|
| `torch.load`, `np.load` | yes | yes | no |
| safetensors through transformers | yes | no | yes |
| safetensors through timm; ONNX Runtime; SQLite; a subprocess | yes | no | no |

fanotify needs privileges. A checksum of the constructed instance would also see weights from a network, but no native model, and it refuses an unused random head.
The allocation gate was there already, so it now suspends opens too. Without the gate, the audit hook is all that remains.

A load of DINOv2 makes 8,671 opens: 6,083 modules and 1,821 directories. In a stand-alone listener each took 0.11 to 0.13 ms, and the load 8.9 to 10.4 s instead of 7.2 to 8.5.
So the filter passes `O_DIRECTORY`, and two flags without an effect that the importer sets. Digests run on threads beside the constructor, and only `Ready` waits for them.

That was not enough: DINOv2 still loaded 18% slower (6.3 to 6.8 s without observation, 7.5 to 8.3 s with it). Of the 4,421 remaining opens, 3,489 were transformers reading its own modules with `open`.
So while a stage is constructed, `open` sets those flags too for a `.py` file in `site-packages`. The wrapper is removed afterwards, because it would give all errors of `open` one location.

Seconds from the start of the constructor to its first call, alternating, on five cores of a busy machine. "Without" is the same commit with the observation removed.

| Load | Without | With | Medians |
|---|---|---|---|
| ResNet-18 of timm | 4.92, 4.87, 4.81 | 4.56, 5.05, 4.82 | −1% |
| DINOv2-small | 5.50, 5.85, 6.05 | 5.64, 5.96, 5.94 | +2% |
| Whisper-tiny | 6.34, 5.90, 5.58 | 6.63, 6.21, 6.67 | +12% |
| Whisper-tiny, five more pairs | 6.09, 5.78, 6.05, 5.27, 5.28 | 5.93, 6.49, 5.84, 5.11, 5.72 | +1%; +4% over all eight |

A job of 20,000 rows that each open one small file took 1.0 s without observation. It took 5.8 to 6.2 s with each `stat` on a thread, 2.9 to 3.2 s once a known file on a block device
was checked inline, and 2.2 to 2.4 s with the file in `volatile_files`. One supervisor serves all opens of its worker.

## Rules, and the programs that forced them

| First version | What broke | Rule |
|---|---|---|
| A constructor's files are a set of digests | A cold cache is written, and only a warm one is read. A cold start may also read an archive that a warm one does not. In a fused executor, a shared import reads its file for the first stage only | Each file has a role. A required one must be among the other side's files. Files that the constructor creates or renames, and those of earlier fused stages, are optional |
| A file that was written during the run is a scratch file | Machines that always start cold download other weights unnoticed | It is a download, and is compared by its name, unless this constructor wrote it and made no connection |
| The audit hook tells whether it made one | `curl` and obstore were missed | The gate sees `connect` |
| The same | ONNX Runtime keeps a telemetry database in `~/.cache/Microsoft`, and a session id in `/tmp/.ses`. The first job failed on two workers. Compilers read generated headers | Files that are opened for writing too, source files and logs are no downloads. Hidden files and `~/.config` are exempt |
| `.py` files are exempt | A repository on `sys.path`, a Python configuration file and a script in a subprocess mixed rows | Only an import by name from the executor's initial search path is exempt. Bytecode stands for its source, since only a warm start reads it. `execve` counts outside `PATH` |
| A call's files are compared by path | A lazily loaded Hugging Face model has a new path for each commit, and was a scratch file when cold | Its key is the repository and the file's name |
| The job's own sources are then files too | `torch.compile` and a spawned pool open them, so a comment refused the job | The job names the files and packages that its code came from |
| A path in a source row is that input's data | A cached model per tenant was never recorded. Recording all such files hashed a sparse one of 50 GB, and the job took 65 s | Up to 4 GiB it is recorded, but no other worker is asked to hash it |
| 64 files per stage | Sidecars fill them, and a later lookup file is not recorded | A path that a worker sees opened for two inputs gets one of 1,024 further entries |

A sidecar may change with its input, and weights may not. The record therefore keeps the intersection of the inputs that were running at each open of a file. A new digest passes only while that is not empty,
and never for a replayed input. It holds checksums of ids and paths, so that it outlives no deletion.

A model that the first call loads and keeps has one reader too. With one executor, new weights passed if the next job listed that input first, and the table mixed them with the old.

| Option | Result |
|---|---|
| Replace each executor that has opened a changed sidecar | Up to 64 constructions per job. A job of only that input still commits the new weights, and records them |
| A first call's file is shared unless the row holds its name | Refuses a sidecar that is named by a hash or a padded number |
| Replace the executor that opens a stage's first files, at its first output for another input (chosen) | The new one opens a model again, which empties its readers. Sidecars cost one construction with one executor, in the first job only |

A lookup file that every call opens has lost its readers by then, and costs nothing.

One set of files per constructor tied a table to `--memory-enforcement`: without the gate, a safetensors file seemed to be no longer read, and a healthy worker was excluded.

| Option | Result |
|---|---|
| Between modes, require only the files of the side without the gate | Misses a removed adapter that both sides would see |
| Mark each native file in the one observation | Agreement is no longer transitive, so groups of votes overlap, and a job without the gate erases the record of native files |
| Two observations: the files of Python code, and all files (chosen) | Workers without the gate abstain on the second and leave its record alone |

So the audit hook also runs under the gate, until the constructors end. The first observation is accepted only after the vote on a recorded second one.
Otherwise a worker without the gate could finish the job with new weights before a gated one had loaded them.

**Not solved.** A call that picks its weights by a changing path, such as the newest checkpoint, opens a new file. Refusing every new shared file would refuse a model per language
and an annotation file per video. Refusing a new file of a replayed input would refuse a cache that an earlier job has filled. Likewise, a lazily loaded model passes together with the input that loaded it
if no second executor has loaded it: after the sidecars of other inputs, or in a first job whose inputs all ran at once. Replay remains for both, and the manual says to load weights in the constructor.

**Not built.** Checking all recorded paths when a job starts would need the paths in the table, and would refuse the edited sidecar of an input that the job skips. A file that no call opens mixes no rows.

**Tests.** `tests/end_to_end/test_observed_files.py`, `test_changed_files.py`, `test_lazy_models.py`, `test_observation_modes.py`, `tests/worker/test_observation.py`. The replay tests had used a file for their weights, and now use the target of a link.

## A second attempt at lazily loaded models

Take an executor that opens a file for input A, and then computes B without opening it. Whether B has used the content shows in no system call, so the traces of a sidecar and of a kept model are equal.
Only a process that runs B without A tells them apart. For certainty that is one construction per input, so each cheaper design is a guess. Two were built, in the commits that begin with "Try", and reverted.

Eleven programs ran once each on one executor, with no input that could be replayed. Six load a model late: after 20 sidecars, after 80, among concurrent calls, by a column's value, after another model, and among
one to four sidecars per input. Five change their sidecars, which are named by the id, the padded id, a column, a hash and a lookup table.

| Design | Mixed tables, of 6 | Needless refusals, of 5 |
|---|---|---|
| Replace the executor that opens a stage's first files (kept) | 6 | 0 |
| A file may change only with an input whose id or source row has its name | 2: after 80 sidecars, and by a column | 2: the hash and the lookup table |
| Also replace an executor once an input has opened more files than any earlier one | 3 with calls of 0.3 s; 5 with fast calls, whose outputs share a block with the loader's | 0 |

Neither closes the issue. The first refuses ordinary work, and a worker without the lease lacks the source row, so its verdict would depend on the placement. The second costs up to two more loads per worker in each job whose inputs have varying numbers of files.

| Not built | Why |
|---|---|
| Repeat the call, and see whether it opens the file again | Refuses an annotation file that is cached for the frames of one video, and repeats side effects |
| Compare the call sites of the opens | Native loaders, which read most weights, have no Python frame at the gate |

The programs also showed that the issue is wider than it was listed: once 64 sidecars are recorded, a file that each worker opens only once is not recorded at all.

## A file that several constructors touch

A test failed once in CI, and then in 14 of 120 runs. Each constructor touched its weights, so one executor's touch changed the stamp while the file was hashed for another. That file then had no digest, was
left out of the observation, and new weights passed. Such a file is now hashed again for as long as its stamp changes and its size does not. None of 240 runs failed.

## Which files of a call are scratch files

A file that no call had read counted as scratch if it had changed during the run. A watching job therefore never observed a lookup file that was replaced after its first input, and mixed its versions.
Now a stage must also have written it. The gate reports each write, and the supervisor keeps the names.

| Option | Result |
|---|---|
| Only the worker's own writes | A file that another worker rewrites in a shared directory would be observed, and exclude its reader |
| An extended attribute on each written file | Modifies the user's files, and many network file systems have none. Not built |
| Workers publish the directories that they write | A log beside the lookup file would hide it. Not built |
| A reader that has not written the name asks the coordinator, which polls all workers (chosen) | One poll per foreign file, which is then known. A worker's own files cost no message |

The key is the file's name without its directory. A path would need `realpath` at each write, and would still differ after the rename of a directory and between mounts.
The names are in a Bloom filter of at most 2 MiB. An LRU cache would forget the first frames that ffmpeg has written, and refuse a valid job, whereas a false positive only restores the earlier rule.
That rule also applies if a worker has no gate, because audit events miss subprocesses and native code. It applies after a timeout too, and after 1,024 polls that found no foreign file, since each costs a message per worker.

The gate had missed three kinds of writes: `O_WRONLY` without `O_CREAT` (`cp` onto an existing file), `creat` (`tar`) and `link`.
The writes of a worker that has left are forgotten, so its files are observed, as they already were by a worker that joined later.

## A missing answer must not exempt a file

Each gap of that design fell back to "it has changed, so it is scratch", which mixes rows. Each now falls back to observing the file, which can only refuse a job.

| Gap | Wrong guess | Now |
|---|---|---|
| `r+` and SQLite | An open that permits writes is a write. It even exempted the file that it was about to read | It is a write only if the file is missing, empty or scratch already |
| A copy of the same name in another directory | A name identifies a file | The path does, or the name with its directory's inode, which survives renames and mounts. That costs a `stat` on a thread for each write |
| No gate | Only the time before the first task excludes a subprocess | A subprocess can have written the file only while the input that reads it was running. Python's own writes are known |
| A million names | False positives are harmless | An exact LRU set of 16,384 ids. An evicted write is treated like one without the gate, up to the time of the latest eviction |
| A silent worker, or 1,024 polls | As without the gate | The file is observed |

Treating all invisible writes as foreign was not built: without the gate it refuses `ffmpeg` writing to a reused path. So in that mode, a version of a file is still missed if each input that reads it was
already running when it was written. Seeing who modifies an open file needs `write` in the filter, or fanotify with privileges.

A review found that `open(path, "x")`, which fails, and an `open(path, "a")` without a write still exempted a foreign file. The first is now treated like `r+`, and after the second the file is foreign while its stamp lasts.
Mode `a+` stays a write, because observing it would refuse the second job of each stage that logs so. A symlink to an exempt file had become a needless refusal, since exempt writes were no longer recorded.
That fix failed a job whose two workers open one cache with `a` before they read it, because the second worker asked nobody about a foreign stamp. Such an open now has ids of its own,
so that a poll for that stamp finds only the workers that have created or overwritten the file.

A file that a stage has created stays scratch if another program replaces it. Comparing inodes would catch a rename but no `cp`, and the gate sees an open before its file has one. That was not built.

The `stat` costs about 0.3 ms per write. A job of 10,000 rows that each write and read a temporary file took 11.5, 10.1 and 8.3 s before, and 12.0, 14.3 and 13.5 s now, alternately on two cores of a busy machine.

**A cache that outlives its worker.** A new worker took it for an old file, recorded it, rewrote it and was excluded.

| Option | Result |
|---|---|
| Compare with the job's start instead of the run's | The writer has left, so no poll finds it. Not built |
| Workers report all their writes | A message per second from each worker whose stages write files, and the coordinator's set turns over in seconds. Not built |
| Record the file as scratch in the table | A lazily downloaded model would never be compared. Not built |
| A worker reports up to 64 files that it writes again after reading them, and the coordinator tells those that join (chosen) | One message per file and worker |

A worker that dies between a cache's first write and its second still leaves an ordinary file, as an earlier job does. That needs `volatile_files`.

**A sidecar that changes in a watching job** was deleted from the accepted values until its new ballot ended. Four tests showed what that lost. The new value had the readers of one open, and could then change with another input.
A reconnecting worker reinstated the old value, or was excluded for it. A new coordinator took whichever it heard first. If the proposer left, any input could bring any value.
The old value now holds until the ballot has a winner, and a `revision` orders the two.
