# A watching job refused its pipeline when an earlier input returned with new content

**Found by** an independent test of the core.

**How it showed.** A job opened while its source omitted the committed inputs. When they were listed again with new content, it failed with "the table holds the output of another pipeline",
or called its only worker different. With `on_change="reprocess"` it would have replaced the whole table.

**Cause.** Its sample consisted of the table's stored inputs, which have no position in the manifest. A poll marked only positions of the manifest as changed, so the new object was compared with its old rows.

**Fix.** A poll also marks each stored input whose id or URI it lists without a current output. A sample that arrives after such a poll omits the marked inputs too.

**Cost.** A job with stored inputs reads the ids of each poll's new rows once more. The tables of one job number their stored inputs alike, so a mark can also remove an input from another table's sample.

**Test.** `test_stored_input_that_returns_with_new_content_is_not_replayed` in `tests/faults/test_watched_samples.py`.
