# One search for each debt of `sparse`

## Problem

At 100,000 postings/s the planning goroutine was always busy from second 25 on, and the p99 reached 18 s at second 98 of a run on a loaded machine.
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

- **A search that first meets at the last level lists all of its cycles.** They are then shortest paths in both trees, so the other parents of a visit are in one level's arcs.
  The worker commits them one after another, and needs no search to prove that none is left. A search with a constrained participant lists nothing.
- **The first limit is ten times the mean search outside hubs,** from 8,000 to 50,000 scans.
