# A draining holder of `max_concurrency` stalled a first job

Found by an independent test of the [comparison during a drain](first-rows.md), which caused it. Nothing committed for 45 s, and the worker's finished inputs ran again.

**Cause.** The worker waited to be compared with its successor, which gets the share only after that worker's exit.

**Fix.** A worker that awaits a share is no voter while a draining worker holds one. The job then takes 5 to 6 s. As without a drain, the holder of the only share commits unchecked, which is a known issue.

**Test.** `test_draining_holder_of_the_only_share_does_not_wait_for_its_successor`.

**Open, from the same test.** Each selected voter of an empty bundle must answer, so one that hangs delays it until the row timeout. Replacing a silent voter after 15 s was not tried. `test_hanging_worker_does_not_delay_the_empty_outputs_of_others` is expected to fail.

The fix does not cover empty outputs: with them, 5 of 5 jobs of real processes still stalled for the drain timeout. The state machine's test with an empty bundle passes, so it does not show that case.

All of these are [fixed since](first-commit-only-voter.md), and the holder no longer commits unchecked.
