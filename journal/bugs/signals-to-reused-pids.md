# A test killed the processes of other tests

Found by: CI. In three of four runs a process of pytest died without a message, mostly in an AV1 test.

## Cause

`test_replacements_survive_a_slow_rewrite_a_drain_and_a_restart` sends SIGSTOP to a set of writers every 10 ms for about 28 s, and then SIGKILL. The supervisor replaces a stopped writer after 10 s, so the set holds dead ones.
psutil 7.2 refuses to signal a reused pid, but only until it has seen that process gone. After that it calls `kill` unchecked.
With `pid_max` at 32,768, a run reuses each pid within seconds, and `kill` also accepts the id of a thread. So the victims were the tests that start many threads.

The evidence is circumstantial: no traced run had a crash. In the last crash, two processes died at the same moment, 28 s after that test's start. One of them had made no progress for the 1.8 s before.

## Wrong guesses

A heap corruption by SVT-AV1, because the kernel had logged a segfault in `malloc`. But `faulthandler` prints both a segfault and an abort, and the logs had neither. `MALLOC_CHECK_=3` found nothing.

## Fix

`send_signal` and `Node.list_processes` ask `is_running` first, which stays false once a process is gone. `test_pid_of_an_exited_process_gets_no_signal` fails without that.
