# An idle writer's request kept an oversized input from its entry

**Found by** CI: `test_group_that_is_kept_whole_and_does_not_fit_fails_only_its_input` timed out, and then in 2 of 82 parallel runs.

**Cause.** A group had filled the budget, and the stage before it requested memory. The first remedy is `TrimHeap`. After that message the idle writer needed 1 MiB for its next
receive buffer, and its request came first, as that of the latest stage. Its remedy evicted the requesting stage, which restarted and asked again. So the request that would have
failed the input was never served.

**Fix.** The request of an executor without work is served only if no other waits. The test then passed in 193 of 193 parallel runs.

**Cost.** In an independent test, jobs took 1.7 times as long if an idle stage's background thread allocated while another stage nearly filled the budget.

**Test.** `tests/worker/test_evidence.py::test_request_of_an_idle_writer_does_not_hide_that_of_a_working_stage`.
