# A leaking model near the budget fails its job

**Found by** an independent test of the memory policy.

**Symptom.** A model of 640 MiB that keeps 200 KiB per row, on a worker of 900 MiB, failed its job in 2 of 3 runs, once with an entry for a valid input. Release a55ee90 failed in 2 of 2. Without the leak the job succeeds.

**Not attempted.** The cause is not traced, and there is no test.
