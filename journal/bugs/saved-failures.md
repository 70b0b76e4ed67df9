# Each change of the coordinator restarted the count of an input's failures

**Found by** [the promise check](../promise-check.md#branches-stored-parts-watching-and-exports-from-ae9d7768-on). With a takeover about every 40 s, an invalid input had no entry after 8 minutes.

**Cause.** An entry needs two to six counted failures, and only lost workers were saved.

**Fix.** The job's history has the counted failures of up to 64 inputs, without their texts, and the counts that raise the number of failures for an entry. A successor uses them once the input fails again.
The time between the last saved failure and the takeover does not count as a part of an outage.

**What is not saved.** With parts, a failure that names no row: a part that was stored after the save would make two crashes at different rows look like one.

**Still open.** If a stage repeats its calls, an error that may be an outage is decided by an attempt that waits in place. A successor cannot know whether the first attempt that it sees end has waited, so it needs a second.
Counting that attempt anyway would give a valid input under a quota an entry.

**Cost.** The history is saved every 5 s while those failures change.

**Tests.** `tests/coordinator/test_saved_failures.py`.

With a takeover every 13 s, 285 of 300 [drawn jobs](../progress-deadline.md#400-drawn-jobs) ended within 1,200 s, and none had a wrong entry (simulated).
