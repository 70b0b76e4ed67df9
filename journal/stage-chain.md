# Running ordered, async and batch stages in an executor

## Problem

A class in `flat_map` after a model got 103 to 109 of 120 windows, because the rows of an input went
to several executors. Fused stages shared mutable objects that unfused ones did not. A batch was
halved only for three exception names. `window`, `flat_map_groups` and `async def` did not exist.

## Fused stages pull

Fused stages used to push rows into one another, but `flat_map_groups` pulls from an iterator.

| Option | Result |
|---|---|
| Collect the group in a list | Memory grows with the input. Not built. |
| Keep pushing, with a thread per group | A thread switch per row, and the stage leaves the main thread. Not built. |
| **A chain of generators whose source waits for the next task** | Chosen. `window` is then an ordinary grouped function, and the protocol needs no new message. |

Output stays a child of whichever input segment is current, so the writer's order needs no change.
An input of 100 budgets (50 GiB through 512 MiB workers) passes a model, a window and a group.

Two consequences are not obvious. An exception of an earlier fused stage travels through the user's
function, which could catch it and store a partial result, so the chain records it and raises it
again. And a class that has seen part of an input would give wrong rows when that input is retried in
the same executor, so it is constructed again.

## Fusion must not change results

Between fused stages, values other than arrays now go through pickle, as they do in the arena. The
former list of container types missed every class of the user's. An array that nothing else refers
to is still not copied. The chain drops each input row before it checks, so an array that a `map`
passes on is no longer copied either. One buffer pool replaced the two for rows and for batches.

## Parts have their own paths

A batch used to hold consecutive rows, which were written in order. Now every run of rows of one
shape, and every piece of a bisection, gets a child path, so pieces can finish in any order. That
removed the first and last flags, and lets alternating shapes fill batches. A batch is too large if
it fails and all its pieces succeed, whatever the exception.

## Reordered batches

A passed-through column that comes back as a permutation shows a reordering, but so does `1 - label`.
One call with a single row tells them apart. The check was first written for the thread that writes
results; that call could then deadlock behind the next batch, so it runs on the stage's thread, on
samples of at most 256 elements per value.

## Async stages

A wait for output credit on the event loop would suspend every call and trigger their timeouts, so a
second thread writes. Timeouts use a clock that advances only while the loop turns, so a paused
process or a wait at the allocation gate blames no input.
