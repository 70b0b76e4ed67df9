# Sizing batches

## Problem

A call costs `a + b * rows`, and neither is known. Small batches waste `a`. Large ones need memory
and leave executors idle at the end.

## Options

1. **Double while the time per row falls by 1.5%** (the `baseline` tag). It settled at 8 to 10 rows
   on `weekly`. After the second thread of `model-feeding.md` added jitter, it took noise for gain
   and ran away: 345 rows on a one-worker `images`, where `a` is zero.
2. **Fit the line, then minimize the loss** (7d36cea, chosen). Noise only adds time, so the line goes
   through the shortest call ever seen and the best of the last three. Calls of length `T` lose
   `a * R / T` over the remaining time `R`, and `T / 2` at the end, so `T = sqrt(2 a R)`. `R` is taken
   to be the time that the job has run, and at least 20 s. The same run took 91 rows, and efficiency
   went from 0.861 to 0.897 (one run each, in a commit that also changed the target length).

An `a` under 2 ms is ignored, and the task gets a fixed target length.

## The target length

We guessed that a task costs the engine 0.2 ms, and chose 40 ms. In a virtual machine each wakeup of
the supervisor costs about 1 ms, and a task causes about three. On `saturated` the supervisor used
4.4 to 6.5 CPU-s with 40 ms tasks, 3.2 to 3.9 with 150 ms and 2.5 with 300 ms. `task-memory.md`
has what that costs in memory. At the end, each task takes a share of what is queued, down to 40 ms. A
fixed size for "little left" flipped back when its own small tasks changed the threshold, and one late
batch of 222 rows then ran alone for 1.1 s.

## Mistakes

- A segment was as large as a batch, and segments are never split, so a batch limit of 180 rows held
  one segment of about 100. Segments are now a quarter of a batch. With 50 ms per call, the mean batch
  went from 73 to 102 rows, together with faster growth.
- Row tasks were sized by their busy time without the waits for credit. A cheap decoder in front of a
  slow model then took over a minute of work, which could not be taken back. They use wall time now.
- A batch that the engine had enlarged could exceed `timeout_s` when rows became slower, and blame a
  valid input. After a timeout of several rows, the input now runs one row per call.

## Limit

Memory caps a task at a quarter of the arena's share per executor. It was a sixth, which counted the
heap's copies twice. With 50 ms per call, 150 kB rows and a 1 GiB budget, batches settle near 230 rows
where the formula asks for 280. In a run of 24.8 s, calls then cost 1.4 s per slot, about a third of it
while batches grow and shrink. Growing faster than threefold would save about 0.1 s; it was not built.
