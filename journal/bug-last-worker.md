# An input that kills its worker took the whole cluster

**Found by** an independent test of the cases that `failure-attribution.md` admits.

**How it showed.** One input of 400 killed all four workers within 2 s, none was restarted, and 216 to 349 inputs were committed.

**Cause.** An entry needs five deaths, and nothing kept a suspect from the last worker of a stage.

**Fix, in part.** While a stage has one worker, inputs that were lost twice wait until all others have an outcome. The last worker
then runs them, since they may be valid and the job must finish with one worker. If it dies too, the job waits for another.

**Rejected.** An entry after three deaths, which would spare the fourth worker: killing all workers but one would then blame
a long valid input that moved from each to the next. For the same reason, nothing tells five unrelated kills of the only worker
from a fatal input. The counts are still lost with the coordinator. `tests/known_issues/test_policy_failures.py` shows all three.

**Cost.** With a single worker for some stage, suspects are tested at the end of the job.

**Test.** `test_last_worker_commits_all_other_inputs_before_it_gets_a_suspect` in `tests/coordinator/test_broken_workers.py`.
