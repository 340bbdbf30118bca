# The planning goroutine at 1.1 million postings a second

## Problem

1.1 million postings/s of `tiered` leave 0.9 us for each. On a cluster at 420,000, the goroutine was 55-70% busy, and spinning for the one commit lock took 6 to 17% of the active finder's CPU time.
`bench/netting -time-factor 1` now charges each step's wall time, so it shows a backlog. At 1.1 million on 7 workers, a posting took 0.60 us of the goroutine and 2.2 us of CPU time:

| Stage | Wall time, ns | Why |
|---|---|---|
| Following cycles, and then changing figures | 86 + 70 | One after the other |
| The window and linking | 230 | Half of it is serial |
| Sweeps | 190 | The commit lock was held for most of that, and workers spun for 550 ns of CPU time |

## Changes

The runs resumed from the ledgers' state at second 20, on a machine with a load average of 40 to 130. Each figure is from one or two runs, and wall times vary by a fifth.

| Change | Gain alone |
|---|---|
| [Only the posting that makes a debt positive links it](repeated-postings.md) | 6% fewer legs; linking takes 0.83 instead of 0.95-1.13 s |
| **A lock for each payer.** It guards the payer's accounts, debts and arcs. A cycle whose payers have mandates and cover their debts changes nothing else, and is numbered after the step. Other cycles also take a common lock. Emptied debts stay in their hash tables until then | Committing took 0.8 instead of 3.0 s of CPU time. Its wall time did not fall in that run, in which the trees took longer |
| [Distances to the hubs](hub-distances.md) | A quarter of the sweeps' time |
| Workers change the figures of a ledger while the next one's cycles are followed. A ledger with a rare event, and a market with a participant that locks for itself, keep the two stages apart | Applying: 126 and 137 instead of 179 and 172 ns |
| Half as many workers for events and links | 4% less CPU time, and no longer steps, in three runs at 540,000 |
| The planning goroutine starts every worker and waits. Go had kept the last one for its thread, and another thread took that only after a sleep, which a node's timer slack extends to 1 ms | 525 and 536 instead of 573 and 574 ns |

All changes together, on a new seed, alternately: the first 8 s at 1.1 million postings/s, with 7 workers and a node's timer slack. A new market has more long cycles than the one above. The value differs by under 0.05%.

| | Wall time for a posting, us | CPU time of applying, planning and jobs, us | Legs, million | Legs on ledger 1 |
|---|---|---|---|---|
| Before | 0.77, 0.77, 0.69 | 2.7, 2.8, 2.6 | 9.31, 9.39, 9.38 | 2.35, 2.37, 2.38 |
| After | 0.65, 0.65, 0.58 | 1.8, 1.8, 1.6 | 8.73, 8.73, 8.76 | 2.17, 2.16, 2.17 |

With `-time-factor 2`, which is a machine of half the speed, the p99 until planned was 0.72 instead of 1.10 s (one run each, from second 20).

## What failed, or was not built

| Attempt | Result |
|---|---|
| Prefetching the output of the following stage, the postings that leave the window, or one batch ahead | Nothing in two or three runs each. Undone |
| Finding a leg's hop without a branch, which had 9% of the goroutine's samples on a cluster | Nothing. Undone |
| Steps of 20 or 30 ms | 5 to 20% less wall time, for more latency. A finder that is behind takes longer steps anyway, so its busy share overstates its load |
| Sweeps wholly beside the events, on a copy with amounts | Reasoned about again. Each wrong prediction of the arc that a cycle empties delays other cycles by a sweep, and 1% of them set the p99 |
| Following cycles on the ledgers' workers | Reasoned about. Each record would move between cores up to 16 times, for the same wall time as the overlap |
| An incremental snapshot | Copying the graph is 2% of the goroutine's time |

## What stands in the way

On 24 machines at 1.1 million postings/s, before the last change, the goroutine was 72-100% busy with 50 to 75 steps a second. No backlog formed: its 200,000 to 530,000 pending searches are the window and the next sweep.
Ledger 1's loop was at 100%. Of its 0.73 us for a posting, following cycles took 0.15, the serial part of the window and linking 0.18, the parallel part of linking 0.15 and sweeps 0.1.

One worker needs only 0.95 us in all, and seven need 1.45 us of CPU time to halve that. The stages divide the state differently, so its lines move between cores, and a parallel stage lasts only 1 to 3 ms, of which a woken thread
misses a part. Threads that each own a part of the state for good would avoid both. The standby takes 0.65 us, a third of it to remove arcs on one goroutine.

On one saturated machine, at 540,000 postings/s on 27 cores, the goroutine was 69-93% busy while the whole active finder used 1.5 cores. Its steps took 15 to 45 ms, probably waiting for workers that had no core.
The p99 until a cycle was submitted was 0.88 s, against 0.59 s in the benchmark. That run passed its audit.
