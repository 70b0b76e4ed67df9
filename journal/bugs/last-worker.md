# An input that kills its worker took the whole cluster

**Found by** an independent test of the cases that `failure-attribution.md` admits.

**How it showed.** One input of 400 killed all four workers within 2 s, none was restarted, and 216 to 349 inputs were committed.

**Cause.** An entry needs five deaths, and nothing kept a suspect from the last worker of a stage.

**Fix, in part.** If a stage is down to one worker, inputs that were lost twice wait until all others have an outcome. The last worker
then runs them, since they may be valid and the job must finish with one worker. If it dies too, the job waits for another.
A stage that never had more than one worker, which is being restarted, tests them at once. An independent test found that at first
this also applied if the other workers had joined after the first death.

The saved history has each input's count of deaths, within 1 s of each. A new coordinator of the same run continues it, takes a death back
if that worker returns, and must see the last one itself. At first only the isolated inputs were saved, so a restart lost up to two deaths, and
with a restart after each death the input never got an entry. A death is still not counted if no coordinator sees it, or if the input ran alone and
the coordinator stops within 10 s. On real processes, with restarts 2.5 s after deaths, two restarts took 6 and 7 deaths and three or four took 7 to 9. None took 5 and 6.

**What cannot be fixed.** The coordinator sees the same events whether an input kills its worker or someone kills each worker that
has started the input. Only the number of deaths is a choice, and the two open cases need opposite ones:

| Deaths for an entry | A fatal input, four workers without restarts | Three of four workers killed in turn | Five kills of the only worker |
|---|---|---|---|
| 3 | One survives | **False entry** | **False entry** |
| 5, as kept | **All die** | No entry | **False entry** |
| 6 | **All die** | No entry | No entry, but one after six |

Each row was run on the state machine. Three would break the promise that a job finishes on its last worker. Six only moves the
limit, and costs every fatal input another worker. Denying executors the right to signal their supervisor was not built: it would
stop this test's way of killing a worker, and not a driver's or the kernel's. `tests/known_issues/test_policy_failures.py` shows both cases.

The saved count extends the last column to kills between coordinator restarts. On real processes, five kills of the only worker with a
restart after each gave a valid input `WorkerLost`, and four did not. a55ee90 gives that entry only without the restarts, because it
forgets the count, which also lets a fatal input kill workers without an end. The two cases have the same events, so the count stays.

**Cost.** On a stage's last worker, suspects are tested at the end of the job. A takeover restarts the inputs that were lost twice.

**Tests.** In `tests/coordinator/test_broken_workers.py`: `test_last_worker_commits_all_other_inputs_before_it_gets_a_suspect`,
`test_deaths_are_counted_across_coordinator_restarts` and `test_valid_input_finishes_after_kills_of_all_workers_but_one`.
