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

## A file that several constructors touch

A test failed once in CI, and then in 14 of 120 runs. Each constructor touched its weights, so one executor's touch changed the stamp while the file was hashed for another. That file then had no digest, was
left out of the observation, and new weights passed. Such a file is now hashed again for as long as its stamp changes and its size does not. None of 240 runs failed.
