# A worker crashed without its working directory, and could not exit beside a paused fork server

**Found by** an independent test of the worker.

| How it showed | Cause | Fix |
|---|---|---|
| A deployment deleted a worker's working directory, and the worker crashed at the next job | `os.getcwd` and `os.path.abspath` raise then. The observer, the exemptions and the retry process called them | They read `/proc/self/cwd` instead. A relative path is a missing file, as in any other program |
| A drained worker never exited while its fork server was stopped. It could not have started an executor or another job either | Only the server reports an executor's exit, and the wait had no deadline | The thread that reaps the server resumes it after each stop. At the exit, the worker waits 5 s at most and then kills the server, which covers a debugger and executors in uninterruptible sleep |

**Rejected.** Changing to another directory would make relative paths name other files. Killing a stopped server at once would also kill all executors whenever a whole worker is resumed, since its supervisor may run first.

**Cost.** None in a job. A server that a debugger holds still blocks new executors until it is released.

**Tests.** `tests/faults/test_worker_process.py`, and `test_paused_fork_server_reports_exits_and_starts_executors` in `tests/executor/test_launcher.py`.
