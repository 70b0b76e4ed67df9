# After a memory shortage, an async stage ran one call at a time

**Found by** an independent test of media jobs.

**How it showed.** Calls that hold 20 MiB each, on a worker of 640 MiB and without `max_concurrency`, ran one by one. With an `ffmpeg` subprocess per call, 60 inputs started again 360 to 1,260 times.

**Cause.** A stall isolated every input in flight, and the lowered call limit expired within a second. With subprocesses, several waiting requests of one executor also made it look like another executor that loads libraries, so it was stopped for its own sake.

**Fix.** With more than four inputs in flight, the pool quarters its calls and starts them again. That limit rises by its value every 20 s, and ends after a minute. Only four or fewer inputs are isolated.

**Cost.** A stage that never fits at its full concurrency restarts its inputs about twice a minute. One input that grows beyond the budget in small steps restarts the others up to three times, instead of isolating them all.

**Test.** `test_inputs_that_do_not_fit_together_run_with_fewer_calls_unless_they_are_few` in `tests/worker/test_async_calls.py`.

## Long inputs then never finished

**Found by** an independent test of that fix. With calls of 200 s, nothing was committed after 420 s, and 60 inputs had started again 280 times.

**Cause.** The limit rose on a timer alone, so the next shortage came within 180 s and restarted every input.

**Fix.** The limit stays until the first attempts that ran under it have left the stage. Restarted inputs run first, so each shortage is followed by their outcomes.

**Cost.** One of those calls that hangs keeps the limit until its timeout.

**Test.** `test_lowered_call_limit_rises_only_after_its_first_inputs_have_finished`
