# The status reported a partition that had not happened

**Found by** an independent test of limits, and by runs of 384 and 3,024 workers.

**Cause.** Any failed link counted if its peer sent a heartbeat a second later. Traces of four workers on loopback showed the first two of these kinds, and the third follows from the large runs.

| Report | Why it is no partition | Fix |
|---|---|---|
| A worker returned inputs and named a live peer, after a takeover had given it another writer | A link that is closed has had an answer | Only a failed dial or a silent link starts the incident |
| Dials timed out, and links were silent, while a worker was stopped for 5.6 s | The coordinator did not hear it either | A failure does not count if a heartbeat of either worker was late within the time of a dial |
| The last heartbeats of a killed worker were read after the report about it | They arrive together | Two heartbeats must follow the report, a second apart |

**Not chosen.** Requiring a second report would hide a partition that `Pairing` avoids after the first.
Letting the worker ignore its first failed dial would also save the inputs that run again after such a stall, but delay the recovery from every real partition by 5 s.
Those repeats happen, and the status counts them.

**Cost.** A partition is reported up to one heartbeat later, and not until both workers have been punctual for 7 s. Routes and exclusions do not use this verdict, so they are as fast as before.

**Open.** So two stalls within a minute that each block rows can still exclude a worker. Ignoring those dials too was not built:
a job whose workers are late every few seconds would then never get around a real partition.

**Tests.** `tests/coordinator/test_partition_reports.py`.
