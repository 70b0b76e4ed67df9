# An outage of the store was reported as a wait for the disk

**Found by** an independent test, once. The cause was read, and reproduced only on the worker's state machine.

**Cause.** A heartbeat named the disk if the writer was in any step at its latest sample. A writer goes on encoding rows during an outage, and an incident keeps its first text.

**Fix.** The writer's current step must have slept for a second without awaiting the store. The text also names a mount, because the writer's own thread writes the files of a table in a directory.

**Test.** `test_writer_that_takes_rows_during_an_outage_does_not_await_its_disk` in `tests/worker/test_bundles.py`.
