# The slots of an ordered model were idle

**Found by** an independent test of the worker.

An ordered executor takes one input at a time, so each slot needs an input of its own. The engine instead provided rows at the model's rate.

| How it showed | Cause | Fix |
|---|---|---|
| One decoding worker kept one of three model workers busy | Each lease holder had one host, and a holder with a slot had only itself | It gets several hosts, as for other stages. An attempt gets the one with the fewest attempts per slot, when its first rows are routed |
| With several hosts, one long input would still block the others | All outboxes share one window | A decoder waits once its own host's outbox has its share, and as many decoders proceed as there are slots |
| Four slots were 28 to 67% busy behind decoders that hold a whole clip | The plan gave them two executors, a paused input prevented every new one, and the queue took only a second of rows | The plan adds a decoder per slot if all fit. While a slot idles, a new input may start beside paused ones. If no decoder is free, the oldest open input may fill 3/4 of the arena, so that its decoder ends |

## Measurements

The busy share of a model that sleeps 20 ms per row, on workers of 800 MiB. Real processes ran once each for 20 s after a warmup, on a loaded machine. The simulator counts the whole job.

| Layout | Before | After |
|---|---|---|
| One decoding worker and three model workers, inputs of 2 to 900 MB | 0.33 | 0.97 |
| A decoding worker with one slot, and a model worker with two | One slot of three | 0.97 |
| Four slots, clips of 90 MB that are decoded whole | 0.67 | 0.88 to 0.92 |
| The same, simulated | 0.45 | 0.94 |
| Four slots, long inputs and decoders of 75 MiB, simulated | 0.40 | 0.99 |

**What failed.** Adding as many decoders as fit gave three of four, which left the queue no room: 0.79. Queueing whole clips alone gave 0.71, because a paused input still prevented the next start.
With several hosts and one shared window, the holder's own queue blocked the rows for the other worker: 0.64.

**Cost.** A lease holder has links to up to three hosts, or more if there are over three per holder, and the loss of any restarts the attempts that it has. More inputs are open at once.
If neither a decoder per slot nor their inputs fit, some slots stay idle.

**Tests.** `tests/simulation/test_ordered_slots.py`.

## On dedicated cores

`benchmarks.ordered_slots`, three alternating runs, with its five cases at once on eight cores:

| Case | `0f2602db` | `09a756ac` |
|---|---|---|
| `remote`, `remote-long`, `mixed` | 0.33 to 0.34 | 0.98 |
| `local-long` | 0.25, 0.98, 0.98 | 0.98 |
| `whole-clips` | 0.56 to 0.68 | 0.97 to 0.98 |
