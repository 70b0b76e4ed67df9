# Inputs that fit their writer got memory entries

**Found by** an independent test of unequal workers.

**How it showed.** With rows of 40 MiB and a remote writer of 450 MiB, up to four of six equal inputs got `MemoryBudgetExceeded`.

**Cause.** No attempt ran alone. Encoding such an input takes 329 of the 350 MiB that the worker can grant, and another input's row was in the
writer's second task, where no remedy could drop it. The Parquet encoder also keeps three times the last row until its file closes,
and the suspect could be an input that was already written. Replacing the writer more often changes none of this.

**Fix.** An input for which the writer lacks memory starts again with `is_written_alone`, and only such an attempt can fail. Its tasks are
not sent ahead of time, and no task is sent during them. Whole inputs with large rows are uploaded before it, and it is uploaded before the next task.
Transfers in flight arrive, and are dropped, before it is restarted or blamed. The suspect is an input that the writer holds in memory.

**Cost.** While such an input is written, encoding and uploading do not overlap, and it gets a file of its own. An input that is far too large
for the writer starts once more. Six jobs with oversized inputs took 0.6 to 1.2 times as long as before, in one run each.

**Tests.** `tests/worker/test_writer_memory.py`. The job in `tests/faults/test_small_writers.py` has too little margin in memory and time to be required.
