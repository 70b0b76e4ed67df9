# A few peers per worker

## Problem

Rows must reach a worker that runs the next stage, and one long clip should feed idle models
elsewhere. A full mesh of 1,000 workers has 500,000 links, and changing a worker's writer restarts
its attempts, so assignments must be small and stable.

## Decision

A receiver grants credit only when it is short of rows, so an unused pair carries no data. A worker
gets 3 successors on a hash ring, 3 consumers for each stage that it feeds but cannot run (more if
there are over three consumers per producer), and workers with a deficit while it has a surplus,
until it has 8 peers.

| How to update | Result |
|---|---|
| Recompute on every change | Not built: 1,000 registrations visit 500,000 workers |
| Repair incrementally | Not built: each kind of pair needs its own code for join, leave and unreachable |
| **Recompute from the previous pairs; above 32 workers, wait 0.5 ms per worker between updates** | 1,000 simultaneous registrations send under 1,200 assignments |

The cost is latency in a large cluster: a new worker waits up to 0.5 s for its assignment among
1,000 workers, and 5 s among 10,000. `coordinator-scale.md` has the CPU time.

## Wrong guess

To feed a new consumer, the first version dropped the pairs above each consumer's quota in producer
order. All removals fell on the last producers, each of which can use the new consumer only once.
With 200 producers and 8 consumers, the new one got 28 pairs and the others 82 to 85. Keeping every
producer's first pair before any second one brought all eight within 4 pairs of each other.
