# One search for each debt of `sparse`

## Problem

At 100,000 postings/s the planning goroutine was always busy from second 25 on, and the p99 reached 18 s at second 98 of a run on a loaded machine. Searches were 70% of the finder's CPU time.
In the steady state of `bench/netting -shape sparse -skew .95`, with 2.3 million pairs, 600,000 searches divided as follows:

| Result | Searches | Share of the scans |
|---|---|---|
| No cycle | 271,000 | 35% |
| A cycle of 8 hops | 195,000 | 48% |
| A cycle of 7 hops | 56,000 | 9% |
| A shorter cycle | 58,000 | 1% |
| The first limit of 8,000 scans, after which the search starts again | 20,000 | 6% |

Hubs had 5% of the scans. A new debt is far larger than the remainders around it, so it closes several cycles, and each was followed by the same search again.

## Changes

The benchmark runs resumed from the ledgers' state at second 70. "A search" is the median time of 150,000 searches of that graph on one core. The machine had a load average of 30 to 130, so compare only within a row.

| Change | Gain alone |
|---|---|
| A search whose trees first meet at the last level lists all of its cycles. They are then shortest paths in both trees, so the other parents of a visit are in one level's arcs. The worker commits them one after another, and needs no further search. A search that meets a constrained participant lists nothing | With the next row, planning took 8.9 instead of 12.9 s of CPU time for 4 s of traffic, and 28.8 instead of 39.9 s for 12 s. One run each |
| The first limit is ten times the mean search outside hubs, from 8,000 to 50,000 scans | No search is deferred any more, against 6% of the scans. Not timed alone |
| The last two levels choose their tree by its number of visits, and load its lines while earlier ones are tested. Measuring the frontier had waited for all of them first | A search: 10.7 to 8.7-9.0 us for the last level, and about a tenth more for the rest |
| AVX2 copies the lines and tests the arcs | A search: 9.0-9.2 to 6.1-6.2 us |
| [Commits without a common lock](concurrent-commits.md) | The lock had been 6% of the CPU time on a loaded cluster. Not timed alone on `sparse` |

All changes together, on a new seed, alternately: 6 s of traffic from second 65 on, with 7 workers and a node's timer slack. The legs and the value differ by at most 0.1%.

| | CPU time of applying and planning, s | Wall time of the planning goroutine, s |
|---|---|---|
| Before | 21.4, 21.0, 20.9 | 5.5, 5.5, 5.5 |
| After | 10.4, 10.4, 9.8 | 2.8, 3.1, 2.6 |

## What failed, and wrong guesses

- **"The steps' barrier wastes the cores."** With a busy loop on each of its 7 cores, the benchmark's steps took 2.1 times as long, which is their fair share. So searches that run beside the changes of the graph, which need
  lock-free arc lists, were not built.
- **"Half of a search is cache misses."** After the third change the profile was spread evenly over the instructions, at about 1.4 ns for the test of one arc. That is why vectors gain a third.
- **The higher first limit kept sweeps off** in one run of `tiered` at 1.1 million postings/s, for 7% more legs, because the estimates counted only deferred searches. They now count every search beyond 8,000 scans.
- **Copying a line as one Go value,** without atomic loads, gained about 5%, which the noise hid in the benchmark.

## Cost

`tiered-peak` has the same delays and 40% less planning time, but 2.94 instead of 2.91 legs for each discharge. The cause of that was not established.

## The limit

A search reads about 200 random lines of a table of 51 MB, at 10 to 13 ns each, in seven dependent levels: about 3.5 us against 6.2. The legs [cannot fall](../measurements/sparse-limits.md#why-the-legs-cannot-fall),
so the ledgers and shards remain most of this case: 12 of 15.5 cores in a run with 160,000 participants.

A finder that is behind still holds postings in the [window](search-backlog.md). After 3 s at a quarter of its speed, it had caught up within 3 s, against 5 s before (one run each, with the first two changes only).
