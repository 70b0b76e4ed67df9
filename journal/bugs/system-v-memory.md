# System V shared memory passed no gate

**Found by** an independent test of the worker.

**How it showed.** A stage attached and filled a segment of 1,200 MiB while the supervisor was paused. The worker of 512 MiB reached 1,274 MiB.

**Cause.** The filter omitted `shmat`, so only a later poll charged the mapping.

**Fix.** The gate suspends `shmat`, and requests the size in `/proc/sysvipc/shm`. A read-only attachment counts in full too, because a read allocates its pages.
A detached segment that nobody has removed is a [closed tmpfs file](tmpfs-files.md), and is not charged for the same reasons.

**Cost.** One request per attachment. A stage that attaches a segment above the budget now fails, even if it reads only a part.

**Test.** `test_system_v_segment_is_requested_and_charged_until_detached` in `tests/memory/test_tree.py`.
