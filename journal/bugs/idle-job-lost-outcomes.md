# An idle watching job did not notice lost outcomes

**Found by** an independent test of the operator's tools. After a restore, a deletion of the table or another program's DELETE, the job reported that nothing remained.

**Cause.** A poll looked only for a higher epoch.

**Fix.** It also reads the job's last log entry, and fails without it. If another program has changed rows, it reconciles the index, so the next comparison, at most 10 minutes later, runs those inputs again.

**Cost.** One read per poll, and one for each entry of another program.

**Tests.** `test_idle_job_*` in `tests/table/test_lost_writes.py`.
