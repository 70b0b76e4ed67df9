# 3,000 real workers

## The question

Light workers ([three-thousand-workers.md](three-thousand-workers.md)) have no executors, peers or remote store, and share their cores with the coordinator. 3,000 real ones need 380 GB and
120 cores, which one machine lacks. So only separate machines can answer:

1. Does a first job start on 3,000 real workers without a takeover, now that they are compared with each other before the first commit?
2. Do five losses of a third, one with the coordinator, drop a healthy worker or isolate a valid input?
3. How long does a later job need to admit 1,000 workers, with a store that is 50 ms away?
