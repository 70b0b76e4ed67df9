# An outage of over two minutes switched a worker's check off

**Found by** an independent test of the limits.

**How it showed.** A worker with another model joined while a stage's service was down for 140 s. The job succeeded with about 3,000 of 16,000 rows wrong.

**Cause.** A check that had failed was repeated after the next commit or 120 s, and a second failure exempted the worker. Neither showed that the outage had ended: a commit can hold rows from before it.

**Fix.** A worker whose check fails is admitted on probation, so it works and its output is held. The check is repeated every 15 s, and at once after a report of that worker's own output.
Only a failure after such a report, which must have rows, exempts it. The same job now has no wrong row.

Waiting while the stage's circuit is open was not built. A circuit opens only after several failures, and never if no admitted worker remains.

An independent test of this fix found that a part without rows counted as output, and that a job never ended if the sample could not run and the remaining inputs had no rows.
Such a worker's empty outputs are now [confirmed by others](first-commit-empty-outputs.md), as before a table's first row, and it stays on probation.
A third test showed that a stage's only worker then confirmed itself during an outage: 240 of 320 rows remained. Only admitted workers now confirm.
If a stage has none, and the error may be an outage, those outputs wait for up to 10 minutes. A job whose sample can never run again pays that wait.

**Limit.** A second outage that starts between the worker's rows and its check still exempts it. So does the first one, for a worker that was on probation and had finished rows when it began.
The coordinator then gets the same messages as from a healthy worker whose sample can never run again, which must commit. The file's last two tests differ only in values that nobody has seen.

**Test.** `tests/coordinator/test_check_outages.py`.

## A slow store did the same to a first job

The same test limited the store to 2 MB/s. The ballots of all six workers waited behind their own uploads, the election timed out without one, and all joined unchecked: 600 to 700 of 3,600 rows were wrong.

While most voters have no ballot, the election's timeout now restarts with each bundle of one of them, and stands still while the job has the incident `store_outage`.
The voters' own flags for a stalled writer were tried first. They passed the state machine's test, but real workers clear them while only a ballot waits, and 500 rows were still wrong. Without any ballot, an error that may be an outage extends it to the job's 10 minutes.
Uploading ballots first was not built, because the uploader's order is what makes a report durable.
