# The summary reported more than the memory budget

**How it showed.** DINOv2-small and whisper-tiny on one worker reported peaks of 102% and 103% of 5 GB, and three inputs ran again. The
sampled PSS peaked at 2.6 GB. With 3,500 MB and 2 cores, four runs reported 101.6%, 112.7%, 100.9% and 100.9%.

**Wrong guess.** The first call of a library, whose pages pass no gate. A trace of the ledger at each event showed no such growth: the
overhead rose by exactly 209 MiB in one step, and the monitor's polls did not.

**Causes.** Both counted bytes as used that no process held.

| Step | Cause | Fix |
|---|---|---|
| 209 MiB, or 1/16 of the budget | A tmpfs file was open for writing while the weights loaded, as the semaphore of a progress bar is. Such a file is sampled, and the headroom for sampling was added to the overhead without a grant. The worker then evicted a model | The ledger keeps the headroom beside the slack: it lowers the capacity, and is not used memory. A tmpfs file needs it only from 1 MiB on |
| 314 MiB more, for a second | The evicted process exited between the reads of its counters and of its page map. Without a scan its whole RssFile counted, although those libraries were counted already | An exiting process keeps its previous scan |

Only leaving the headroom out of the report would have kept the eviction. The headroom never protected the first milliseconds of a file,
because it appeared after the open. Those are covered by the slack, as before.

**Result.** Six runs reported 90.6% to 97.8%, and repeated no input.
