# Counters fell to 0 at a takeover

**Found by** polling the status and the metrics of four workers while their coordinator was killed.

| Symptom | Cause | Fix |
|---|---|---|
| 0 inputs, commits and rows until the table was open, also when a job opened its table again | Only a run had counts | The job keeps them, and saves them with its history. The metrics omit them until the table is open, since the saved ones lag |
| The counters of stages lost the workers that had left | They were the sum of heartbeats | A run inherits the saved totals. A worker's first heartbeat is subtracted from them, so it counts once |
| A worker that had drained a second before the crash was reported as lost | Only a loss caused an early save | Every departure does |

**Not chosen.** Saving each worker's counters would be exact for longer, but grows with the cluster. A save of the progress has its own timer, or it would delay the save of an event by up to 5 s.

**Cost.** One write to `--state` every 5 s for a job that makes progress, and none for an idle one. The saved history has a new optional field.

**Open.** What happened since the last save is lost with the process: in one run the repeats fell from 634 to 622, and a stage's rows from 7,636 to 4,376.
Workers that return report their rows again. To show only saved values would end that, but make every status 5 s old.

**Tests.** `tests/coordinator/test_takeover_counters.py`.
