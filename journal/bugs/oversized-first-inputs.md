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

## Calls that allocate in several steps (open)

An independent test of the changes split each oversized allocation into 3 or 180 arrays, and the job failed again after 4 loads.
The call's own earlier arrays count as growth that a retry might free, so the input is repeated with smaller windows. Its three reloads take the progress of 12 finished inputs, wherever it is in the manifest.
Each cell below is one real job with three arrays per call. No option was kept.

| Option | 3 oversized, 30 small | 5 oversized, 30 small | 30 small, 5 oversized | 33 oversized |
|---|---|---|---|---|
| Unchanged | Fails after 4 loads | Not run | Fails after 17 loads | Fails after 4 loads |
| Postpone a model's input before its first retry | Succeeds with 12 loads, but fails with only 10 small inputs | Fails after 16 loads | Fails after 16 loads | Fails after 20 loads |
| Forget the reloads when an input is postponed | Fails after 4 loads | Fails after 4 loads | Not run | Fails after 4 loads |

The first option only moves the reloads, and would delay a valid first input that fits in a retry by up to 15 s. With the second, the worker has left before that helps. Unchanged, 100 small inputs before 8 oversized ones succeed with 25 loads.
Not counting the reloads at all would let a worker that is too small load its model several times for each of 16 inputs. Skipping the retries would give an entry to an input that fits once the other heaps are smaller.

**Tests.** `tests/simulation/test_oversized_first_inputs.py` and `tests/faults/test_oversized_first_inputs.py`.
