# Oversized first inputs failed a job

**Found by** an independent test of the changes. Beside a model of 1,270 MiB in 1,536, three inputs of 170 MiB before 30 small ones failed the job with "needs at least 1.4 GiB".

**Causes.** A worker that has finished no input cannot tell whether the input or the stages are too large, and [an entry at once](nearly-full-worker.md#that-rule-failed-jobs) would let a small worker reject a whole manifest.
With that fixed, the real job still failed. A request below an eighth of the budget was repeated with ever smaller windows, each time in a new model, and four such loads count as thrashing.

**Fix.** The worker reports a provisional failure for up to 16 inputs. The coordinator keeps no evidence of it, and leases the input again after the next commit, or once the job has been idle for 15 s.
The earlier rule then decides: an entry if that worker has finished an input, or now also a replay, and otherwise the worker leaves.
A request is not repeated if it exceeds the free memory by 16 MiB more than all that the executors have gained since their construction, because no retry could free that.

| Option | Result |
|---|---|
| The coordinator gives the entry once any worker has an output | Rejected. A worker of the same budget with more stages would give valid inputs entries |
| Lease the input again at the first bundle | Rejected. A worker without the writer learns of its success only after the commit |

The real job takes 10 s, with 30 rows and 3 entries. Of 400 simulated jobs with up to 10 such inputs, none of those without faults lost a worker, and 7 with faults did, as all had before.

**Cost.** A job whose stages leave too little for every input fails after up to 17 loads of its model, or 15 s later.

**Open.** The 17th such input before any that fits, or one that fails twice on a worker that has finished nothing, still makes the worker leave. Until an input fits, the reports equal those of a worker that is too small.

**Tests.** `tests/simulation/test_oversized_first_inputs.py` and `tests/faults/test_oversized_first_inputs.py`.
