# A worker's check went on computing after its last needed row

**Found by** a test that failed once under load: the check of a new worker, which compares 16 rows, had computed over 600.

**Cause.** The rows after the prefix were dropped in front of the writer, but the attempt ended only once its file was uploaded. That includes the start of the writer's process.

**Fix.** Once the prefix is complete, its worker drops the attempt's queued parts and rows, and those that arrive. A pipeline with an ordered stage keeps them, since that stage would wait for them.

**Cost.** None known. The parts that run beside the first one are still computed, so a worker with many executors repeats up to one part in each.

**Test.** `tests/worker/test_truncated_replay.py`.
