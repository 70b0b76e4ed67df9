# Replay of inputs that the manifest lacks refused an unchanged pipeline

**Found by** independent tests of the [stored inputs](replay-skipped.md), of the clients and of the upgrade. The last form was found while fixing the others.

| Form | Cause | Fix |
|---|---|---|
| Last week's URL serves a placeholder, or its file was overwritten or archived | A changed object looked like a changed model | A job ends by storing a digest of the size and the first 64 KiB of each sampled object. An input with another digest is not replayed |
| A stage catches `Exception` around an omitted column | It returned its default instead of failing | The executor records the use, and fails the input when its output ends |
| A stage selects columns with `type(value) is str` or by dtype | No object can observe that | The second run has an arbitrary value of the right type in each omitted column, so what depends on it counts as random |
| An earlier release has queued the job | Its spec says neither which columns the code names nor whether it deduplicates | Such a job stores and replays no unlisted input |
| A replayed row shared a batch with new rows, whose column then had the dtype `object` | Batches were formed by shape alone | Controls and replays form their own batches |

**Rejected.** The modification time or ETag instead of a digest: a copy of the collection would switch replay off, and a placeholder may have neither.

Opening each object as a file buffered chunked HTTP bodies whole, 1.9 GiB in an independent test, so HTTP has its own request.

**Cost.** At the end of a job, a child process of the coordinator reads the start of up to 16 inputs, for at most 10 s.

**A cancelled job** had stored no digests, so its changed inputs refused the next job. Each sample now has those of its local files, which threads read.
A remote object would need a process and up to 10 s before a job's first commit, also during a drain, and its requests would add to the workers' `max_concurrency`.

**Limit.** A remote input of a job that did not finish has no digest. A stage that looks inputs up in a weekly file, and returns a default for the others,
is still refused: it reads a changed file and returns other values, exactly as new weights do.

**Test.** `tests/end_to_end/test_replay.py`, from `test_unlisted_input_is_replayed_unless_its_object_has_changed` on.
