# A watching job missed appended rows, kept a worker and lost error entries

**Found by** reviews of watching. All three were listed as known issues.

| Symptom | Cause | Fix |
|---|---|---|
| A text manifest that was appended to during every poll was never read | A read fails once the file has changed. A buffered writer also leaves a partial last line, which made the whole file malformed | After such a failure, the poll copies the file up to its last line break, and reads those bytes again to show that they are unchanged. The status names a file whose last line was omitted |
| With only invalid first inputs, the job kept the only worker from all later jobs | Its held inputs counted as work, and it probes them without a timeout | Once a finite job would have stopped, and until it finds an input, it follows all other jobs in the allocation. With enough workers it still has one for its probes |
| Entries that another program had deleted were not restored | A poll compared the source with its cached log of the error table | Each poll refreshes that log. If the entries differ from the records, the job opens a new run, whose audit finds those inputs |

**Not built.** No demand at all for a job that only probes: it would never notice the end of an outage while another job uses every worker.
Omitting an unterminated last line always: a finished file often has one.

**Cost.** One more listing of the error table's log per poll. A manifest that is invalid elsewhere is read four times per poll. On an only worker, the held inputs of an outage of over 10 minutes wait for the other
job's end or for a new input. A manifest in a bucket cannot be appended to, and is read as before.

**Tests.** The last four in `tests/coordinator/test_source_poller.py`, and the last ones in `tests/coordinator/test_watching_outages.py` and `tests/end_to_end/test_watching.py`.
