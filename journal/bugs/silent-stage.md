# A hung service was shown as running, and counters reported what had not happened

**Found by** independent tests of the dashboard and of a curation workload.

## The silence of a stage

A rule called a stage unresponsive after ten mean calls without progress, which it guessed from four counters. It missed an async stage with `timeout_s=5` for all of a 90 s hang, since timed-out tasks counted as batches.
It skipped a stage whose first call hung, and it missed a 30 s hang of calls that take 4 s.

| Option | Result |
|---|---|
| Correct each of the three cases | Three more conditions, and the mean still says nothing about a first call |
| Use the ends of tasks | A task spans a whole decode, and fused stages share it |
| **Each executor sets a byte per stage when a call returns or yields** | One store per call. The sentence "no call has returned for N s" is true without knowing why |

With that sentence alone as the reason for `waiting`, a healthy job of 15 s computations would lose its ETA and get an incident in every call. So the sentence always appears, and the job waits only if no call uses a core, which the supervisor already samples.
A healthy stage whose only call sleeps for over 15 s does wait. Nothing distinguishes it from a hang. The limit was first 10 s, which failed an earlier check that a healthy job with a slow call is not waiting after 12 s.

Wrong guess: the first test let only new inputs hang, and saw no sentence in 90 s. It passes since all calls hang. The probable cause is that canaries of the committed inputs returned.

## Counters

| Statement | Cause | Fix |
|---|---|---|
| Two lost workers and 174 repeated inputs after a pause of the coordinator of 8 s, with no call repeated | Workers close a silent connection, and run on | The coordinator records its own pause. For 10 s after it, a loss counts only if the worker does not return with its run. Subtracting at the return would have made a counter decrease |
| Rows fell from 2,758 to 2,049 | A worker that returned from another job started at 0, and its earlier counters were subtracted | Heartbeats carry the id of their counters |
| The same was possible on one worker (read, not seen) | It reported the counters of whichever pool had run the stage longest | It adds increments |
| "1 files rewritten" in a job that only appends | The copy of an uncommitted bundle without other inputs' rows counted (read; the fault depends on timing, and did not recur before the fix) | Only a changed file of the table counts |

## A peak above the budget

| Report | Finding |
|---|---|
| 100% to 107% with 24 or 40 models that do not fit, at about half that in resident memory | A start was granted 24 MiB, but the process inherits 27 MiB of address space from the fork server. Twenty starts at once took 3 MiB each without a grant. A start now requests the fork server's measured size |
| 102% and 103% with two transformer models | It did not recur in seven jobs. Three of them were measured: 98% charged, and at most 66% resident. Their last step to the peak was up to 75 MiB of library pages, so the known issue of [a library's first call](../library-pages.md) is the probable cause |

Clamping the reported value would have hidden both.
