# A store that checks and then writes passed the probe

**Found by** an independent test with an S3 mock that checks `If-None-Match`, waits 0.2 ms and writes without a lock. It was accepted in 23 of 40 jobs.

**Cause.** The probe was one race of three puts, whose threads started one after another.

**Fix.** Four puts start at a barrier, and an object store gets up to 32 races within 0.5 s. A store with slow writes fails the first race, and
one with fast writes gets many. The mock was then refused in 20 of 20 jobs, and in 19 of 20 on a loaded machine.
One race exposes it in 87 to 97% of 640 tries, but load can make the first race take the whole 0.5 s, so there are now at least 20. No number of races proves atomicity.

**Cost.** Opening a table on an object store takes up to 0.5 s, or 19 round trips if those take longer, and 125 small puts more, beside the opening of the manifest.
In one run each on MinIO behind a proxy, the probe took 1.0 s, 4.8 s at 200 ms of latency, and 30 s if an object accepts one write per second. With 8 races it took 0.4, 1.8 and 11 s.

**Test.** `tests/table/test_probe.py`.
