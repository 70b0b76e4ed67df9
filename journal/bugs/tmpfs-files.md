# Closed tmpfs files are not charged (open)

**Found by** a review of the journal. A stage that writes and closes files in `/dev/shm` uses memory without limit.

**Cause.** A tmpfs file is measured through its open descriptor or mapping.

**Options.** The gate sees each creation, so the files could be charged by path. But an executor that is killed for
its size leaves its files behind, and Headrace cannot delete them, because a committed row may name one. Charged to the executor,
they would pile up with each attempt. Charged to the worker, they would end the job, also a valid one whose output directory is a tmpfs.

**Attempts.** Both were built, by keeping the path of each open file, and run once on a worker of 512 MiB.

| Stage writes | Unchanged | Charged to its executor | Charged until the file is deleted |
|---|---|---|---|
| 30 files of 20 MiB | 600 MiB in 0.6 s | 600 MiB in 1.9 s | 185 MiB, unfinished after 60 s |
| 1,200 files of 0.5 MiB | 600 MiB in 4.8 s | 600 MiB in 9.8 s | 164 MiB, unfinished after 60 s |
| 10 files of 20 MiB | succeeds | succeeds | 4 error entries |

The first bounds nothing, because the charge ends with the executor. The second prototype charged every executor for the same files, which
explains its early stop and its entries. An exact charge would only stop the first two jobs later: they ask to keep more than the budget, so
they cannot both finish and stay within it. Neither was kept.

**Open files.** Their growth is only sampled. One `write` or `pwrite` of 300 MiB, and `posix_fallocate` or `shutil.copyfile` of 2 GiB,
to a memfd kept a worker within 512 MiB and gave only that input an entry. That held in one run each, and one more with the
supervisor at nice 19 beside a busy loop. So these calls were not added to the gate. A paused supervisor samples nothing.

A later prototype gated each `write` and `pwrite` of 4 KiB or more, and charged those to a memfd or tmpfs. It bounded blocks of 1 MiB while the supervisor
was stopped. But the filter cannot tell a file from a pipe, so a stage that reads frames from `ffmpeg` took 4.4 to 5.1 s instead of 0.7 s, in three alternating
runs. Smaller writes, `writev` and `sendfile` would need the gate too. It was not kept.

**Stacks and forked pages.** Touching them is no system call, so the only bound without privileges is to charge them in full. A prototype did so for stacks, and gave
subprocesses stacks of 2 MiB instead of 8. `ffmpeg` with 32 threads still ran in 512 MiB, but a valid input with 200 idle threads got an error entry, which
it does not get today. It was not kept. [Charging forks in full](../resident-accounting.md) had failed valid inputs in the same way.

**Tests.** `test_closed_tmpfs_files_count_against_the_budget` in `tests/known_issues/test_policy_budget.py`, and `tests/known_issues/test_sampled_memory.py`, expected to fail.
