# A worker's exclusion waited for the model's queue

**Found by** CI: `test_workers_without_the_input_or_output_mount_are_excluded` failed once, and an independent review traced it. An exclusion needs four failed checks, separated by passed ones on a healthy worker, and one passing check took up to 45 s.

| Cause | Fix |
|---|---|
| A canary of `fetch` ran all stages | It ends after `fetch`. A failure names the stage that was running, also when that reads a deferred object, so later stages never changed the verdict |
| Retries ignore the window, and a canary of several segments was queued behind them | All segments of a canary precede all retries |
| `FetchPool` started nothing while the next queue was full | It starts canaries one at a time |

The review's spike kept all stages for a fetch that feeds a decoder, which is the usual pipeline. The tests also waited for each worker in turn, although an exclusion expires after 30 s.

**Tests.** `tests/worker/test_fetch_pool.py` and `test_exclusion_does_not_wait_for_a_slow_model`.
