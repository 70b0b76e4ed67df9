# Losses are evidence only beyond the base rate

## Problem

The [group testing of lost workers](failure-attribution.md) counted every loss. On preemptible machines that took long inputs for fatal ones. Measured on real processes at 187154c:

- After 30 kills in rotation had ended, six valid inputs of 30 s ran one at a time on six healthy workers, for 190 s.
- With 4 workers, half of them replaced per minute, 1 of 9 valid inputs of 200 s got `WorkerLost`, and 4 had no outcome after 1,500 s.
- Six kills of whichever worker ran an input gave it an entry in 3 of 3 runs.

A loss in isolation counted if at most 5% of the other workers died meanwhile. That holds by chance for about 5% + 1/N of a long input's losses, at any rate of churn.

## Options

| Option | Result |
|---|---|
| Count no losses | Goodput fell from 0.20 to 0.16 with inputs of 180 s, and a fatal input is never found |
| Compare with all other deaths | Not built. As many fatal inputs as workers raise the rate until it explains them, for ever |
| Discard each loss whose exposure makes it 1 to 5% likely | Not built. At 1%, an input that kills after over 1% of a worker's lifetime is never found. At 5%, about four inputs of 1 s run alone per job (calculated) |
| Compare the rows that two attempts had reached | Not built. Heartbeats are too coarse, and a long `map` call has no rows |
| **A Poisson test of all losses against the deaths that involve no input with several losses. Losses in isolation must also come equally long after their start** | Below |

The second condition covers what no rate can: someone who kills only the busy worker. A fatal input dies at the same point each time. Six irregular deaths still give an entry, a retryable one.
Because deaths of suspects are outside the base rate, suspects no longer need to run one at a time. Two that were lost with one peer still do.

## Result

On the coordinator's state machine (simulated; `ChurnCluster` in `tests/coordinator/test_base_rate.py`), 20 seeds of up to 1,500 s each, before and after:

| Workers; inputs; mean lifetime | Wrong entries | Inputs that ran alone | Outputs |
|---|---|---|---|
| 4; 3 of 200 s; 120 s | 6, 0 | 33, 4 | 49, 60 |
| 2; 2 of 200 s; 120 s | 9, 0 | 25, 10 | 31, 40 |
| 1; 20 of 100 s; 120 s | 7, 0 | 38, 8 | 184, 184 |
| 12; 60 of 60 s; 240 s | 0, 0 | 32, 1 | 1,200, 1,200 |
| 12; 16 of 180 s; 120 s | 0, 0 | 177, 11 | 227, 306 |

A fatal input among 200 on 12 workers was found in every run. It cost 5 workers at a lifetime of 2 hours, before and after. At 240 s it cost 11.8 on average (at most 21) before, and 10.7 (15) after.
On real processes, the rotation and the six kills above end in time and without an entry.

## Wrong guesses

- **Any stored part shows progress.** Parts run in parallel, so a fatal row killed 30 workers while other parts kept clearing its losses. Only a longer *prefix* does now.
- **That alone fixes it.** It then killed 32: cleared deaths had joined the base rate, and excused the same input. They stay outside it now, and an input that runs alone goes on doing so. It kills 6.
- **A suspect can wait for each confirmation.** A valid input that was lost once in isolation waited 60 s for the other inputs of that worker, and one rotation of six kills took 92 s to finish. It now waits only if the confirmation would give an entry.
- **Peers double every exposure.** Applied to the deaths around an attempt as well, that made a fatal input cost 14.9 workers instead of 10.7.
- **Each attempt may count the deaths around it.** A simulated input killed a worker every 0.8 s, and 7% of those deaths went unattributed, because its holder had just restarted the attempt. Each of them excused all 24 attempts within 10 s, so the input was no suspect after 311 losses. A death now counts once for all attempts of an input, and that job ends after 60 s.
- **An exception clears an input.** A fatal input also raises, in an executor that another input has broken. Its deaths then joined the base rate, as they had after a stored part, and a simulated job lost its only worker for 300 s. Only an outcome makes an input's deaths unrelated now.

## Replacements that join late

A worker that has joined since the latest death may be that machine in a crash loop, so suspects ran only on the earlier ones. On a loaded machine, four of six replacements joined after a rotation's last kill.
Four valid suspects of 30 s then ran in three rounds on the other two, and the job ended 96 s after the churn. With a boot of 90 s, most replacements are that late.

| Option | Verdict |
|---|---|
| Trust a new worker after its first output | Not built. A machine that crashes every 20 s finishes short inputs, and then kills a long one twice after equal times |
| Trust it after a fixed time | Not built. It is a further threshold, which a slower crash loop exceeds |
| **While all earlier workers run suspects, a suspect may use a new one, once. Its entry then needs one more loss** | Six suspects of 30 s on one earlier and five new workers all finish within 75 s, instead of two (simulated). A fatal input that takes this route kills one more worker |

## Limits

An input that kills its worker after over half of a mean lifetime, without stored parts, looks like churn while the churn lasts. Five or more kills of whichever worker runs an input still give an entry if no other worker dies and two in a row come equally long after its start. It is retryable unless they agree within 0.25 s and 2.5% and another worker has survived.
