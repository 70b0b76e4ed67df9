# `max_concurrency` was exceeded while only a supervisor was paused

**Found by** an independent test that sent SIGSTOP to a worker's supervisor alone.

**How it showed.** Its executor went on starting queued calls, and the coordinator reused the share: 12 calls under a limit of 8.

**Cause.** An async executor detected only its own pause, and a blocking one none.

**Fix.** The supervisor writes its clock to each executor's status cell at every tick. A thread in the executors of limited
stages kills its process if that is 11 s old during a call. The supervisor stops such executors itself after a pause of 8 s,
so it does not take the exit for a crash.

**Cost.** One thread with a stack of 256 KiB in each such executor. A call that holds the GIL delays it.

**Test.** `tests/worker/test_share_expiry.py`.
