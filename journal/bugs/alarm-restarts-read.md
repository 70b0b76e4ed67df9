# A stage's `signal.alarm` did not interrupt a blocking read

**Found by** a review of the journal. A stage that limits a read from a pipe, or the wait for a subprocess, with SIGALRM hung until `timeout_s`.

**Cause.** The [gate](../allocation-gate.md) adds `SA_RESTART` to every handler, so the kernel restarts the call and Python never runs the handler.

**Fix.** When a stage sets a handler for SIGALRM, a thread starts to read `signal.set_wakeup_fd`. If the main thread has not run its handlers
after an alarm, and `/proc` shows it in the same ungated system call twice, the thread sends it a signal that has no `SA_RESTART`.

Rejected: omitting the flag for SIGALRM. An alarm would then fail a queued allocation, as 649 of 10,000 did under a 2 kHz timer.
Other signals, and handlers in subprocesses that are not forks, still restart the call.

**Cost.** One thread in executors that set such a handler. The interruption is about 20 ms late.

**Tests.** `tests/memory/test_alarms.py`
