# A watching job without canaries gave valid inputs entries, or stopped running inputs

**Found by** an independent test of the core, with inboxes whose files are deleted once they are committed.

| Symptom | Cause | Fix |
|---|---|---|
| During an outage, 103 of 103 valid inputs got permanent entries | The job took the last resort of a finite job, which exempts the remaining inputs from canaries. That set was the lease table's own bitmap, so it gained every later input | A watching job never takes it, except for retries and with `max_error_rate=1`. The set is a copy |
| After 1,000 invalid inputs, no valid one ran | The workers were suspended, and the sample of 100 was drawn once | Each check draws a new sample, which includes the newest inputs |
| After 32 missing objects, no valid input ran | The deleted canaries failed like the held inputs, which counted as an outage, and then no sample ran | A sample runs in that state too. A canary that is refused although its worker has succeeded since the last check is dropped, and the newest outputs become the canaries |
| By reading: the 1,000th probe of one held input failed the job | A limit for finite jobs | It does not apply |

A wrong guess: ignoring the deleted canaries would be enough for the entries. A failure counts only if a success follows it, and the held inputs run again right after a success. So an entry still needs a canary that exists for a moment.

**Cost.** During a real outage, a watching job tries up to 200 further inputs per check, and holds them.

**Tests.** `tests/coordinator/test_watching_outages.py`.
