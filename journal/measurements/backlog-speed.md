# Plan a large backlog in 24 s instead of 36 s

## Problem

Two targets were missed: 3 million obligations planned in 30 s (the "day", `cervane net`), and 20,000 cycles/s with accounts
funded at 25% (the "scarce" case, `bench/netting -duration 50s -liquidity .25`). The scarce case spent a third of its time
in the serial flow solver, a third in cutting and a third in the finder's own searches afterwards. Of the cutter's 1.5
million searches, 83% failed.

## Result

Old and new ran alternately on a shared 32-core machine with a load average of 12 to 29.

| Case | Before | After | Of the bound, before and after |
|---|---|---|---|
| Day, seed 7 | 35.7 s (54.5 s in all), 1.40 GiB | 23.5 s (42.7 s), 1.40 GiB | 98.820%, 98.818% |
| Day, seed 21 | 38.7 s (58.2 s), 1.42 GiB | 23.6 s (42.2 s), 1.38 GiB | 98.75%, 98.74% |
| Scarce, seed 12 | 8,207 cycles/s | 15,932 and 17,068 | 89.27%, 89.29% |
| Scarce, seed 13 | 9,456 cycles/s | 16,470 | 89.58%, 89.62% |

The solver now visits arcs in another order and so picks another of the optimal circulations. World-trade is unchanged at
100%, 25% and 5% funding. It rose from 97.42% to 98.13% at 25% without set-off, and fell from 94.25% to 93.74% with no cash.

## Attempts

These are single runs of the scarce case with seed 12, at load averages from 9 to 140. Figures marked * compare runs at
different times, and so different loads. CPU times come from profiles or from the whole process.

| Attempt | Effect | Kept |
|---|---|---|
| Zero-cost arcs moved to the front of each node's range; a participant's nodes numbered consecutively | Solver 17.3 s to 10.5 s*. Made together. | Yes |
| Global relabel after 1/4 of the arcs instead of all | Solver 9.7 s to 8.3 s. After 1/8: 9.2 s against 8.5 s for 1/4. | 1/4 |
| Solver stops with 0.01%, 0.1% or 1% of the debts out of balance | Solver 8.5 s* to 5.1, 3.7, 2.1 s; 89.29%, 89.24%, 88.98% of the bound | 0.01% |
| No such tolerance with ample cash | The day cleared 98.81% and 98.74%, no more than with it | No |
| A search level stored only if the trees do not meet, with a branch-free copy of the usable arcs | No gain alone: the expansion of visits 27 s to 32 s of CPU* | The deferred storing |
| A bit set before the table of first visits | The membership test 12.2 s to 1.5 s of CPU* | Yes |
| A bit mask of usable arcs instead of the copy; visits assigned in place | Filter 8.2 s to 5.7 s, `addVisit` 8.2 s to 6.2 s of CPU* | Yes |
| Padding between searchers | 52.8 s to 50.7 s of CPU, close to the noise | Yes |
| Prefetch of up to 32 arcs of a list, not only its ends | 50.7 s to 48.8 s of CPU, close to the noise | Yes |
| Transparent huge pages for the heap | 40.9 s to 36.6 s; 70 s to 63 s of CPU | Offline only |
| Cutting in batches of 1,024 searches instead of 256 | Cutting 20.8 s to 13.8 s, with 5% more searches that find a cycle | Up to 2,048 |
| Rounds end below 2% gain instead of 0.5% | Drops a round of 0.9 s with no loss. World-trade lost up to 1.4 points. | Large problems only |
| Failed edges retried 4 times less often, and one round fewer | 88.77% of the bound | No |
| Failed edges retried 4 times more often | 89.58% of the bound, 27.6 s against 23.6 s | No |
| The day's bounds computed beside the plan | 1.61 GiB, over the limit | No |

The first guess for the search was branch misprediction. The profile by instruction showed cache misses on a table of
only 160 KB, which the arcs evict from the level-2 cache.

## What is left

- The scarce case takes about 5 s in the serial solver, 7 s in cutting, and 6 s in the finder's searches and three smaller
  plans. Only the 1% tolerance reached the target (20,662 cycles/s), and it costs 0.3 points of value. A parallel global
  relabel is the next step that costs none.
- The day is limited by the one goroutine that applies the plan to the finder's tables: 20 s of CPU time.
- Loading takes 15 to 19 s and is serial: parsing, summing the default balances and building the graph. It was not changed.
