# The planning goroutine at 420,000 postings a second

## Problem

On `tiered` the goroutine was 93-97% busy from 370,000 postings/s on. In a profile of `bench/netting` at 420,000, it computed alone for 4.1 s of 12 on a busy machine: 1.1 s following legs, 1.0 s adding arcs,
0.6 s copying the graph and 0.5 s freeing arcs. The parallel steps took 22 s of CPU, 13 of them in sweeps, but ran on only one to three workers, because their
thresholds were chosen to save wake-ups at low rates. Allocation was 0.2 s, all of it the growth of tables, so nothing was gained there.

## Changes

The netting window is filled, and emptied arcs are freed, beside the application of events. The graph is copied in 16 parts. Events, links and sweeps get two to four times as many workers.
On four busy cores, planning 6 s of traffic took 5.2 and 5.8 s with all changes, against 7.3 and 6.3 s without.

Passes that run wholly beside the events were not built. Half of a pass reads only the snapshot, but the other half commits against the live graph, and its proof that no cycle is left
needs each commit's result. A snapshot with amounts would be stale within milliseconds at the dealers, and every failed path would wait for the next sweep.

## Fewer legs

A cycle empties one debt, so the legs follow the number of emptied debts and the cycles' lengths. Each row is one deterministic run of
`bench/netting -shape tiered -rate 420000 -duration 10s -seed 5`. The value differs by at most 0.15%.

| Variant | Legs a discharge | Legs on ledger 1 | p99 until planned |
|---|---|---|---|
| Before | 2.06 | 1.53 million | 517 ms |
| A window of 0, 250 and 500 ms instead of 350 | 2.32, 2.11, 1.99 | 2.08, 1.57, 1.47 | 281, 420, 665 ms |
| A sweep every 400 ms instead of 200 | 1.98 | 1.46 | 659 ms |
| Long cycles take the widest ledgers | 1.99 | 1.69 | 511 ms |
| The same, but not ledger 1 if a hop has another | 2.02 | 1.50 | 514 ms |
| Net a due debt against a reverse one that is still in the window | 2.08 | 1.56 | 515 ms |
| Chosen: wider routes that spare ledger 1, and sweeps every 300 ms at this rate | 1.97 | | 588 ms |

Netting a debt against the largest reverse debt, or the best fit, made 5% fewer cycles but more legs for each discharge: 2.06 and 2.04 against 2.02, in runs of 15 s. The small debts that it leaves
are later emptied by long cycles. `tiered-peak`, `scarce` and `x10` plan exactly the same cycles as before, and `bursts` has 0.8% fewer legs for each discharge.

## The latency of the busiest pair

On a cluster at 400,000 postings/s the maximum latency grew by 0.3 to 0.6 s each second, before submission, while the p99 stayed at 1.7 s. The first guess was a starved search. It is the two largest dealers: they post
about 250 debts a second to each other on ledger 1, and a leg pays at most 64, so the finder sees the next ones only when that leg is granted. In `bench/netting` their delay is flat while the
grant takes 120 ms, and grows by 0.15 s a second at 220 ms and by about 0.6 s at 320 ms. Only a shorter round trip or a larger `swap.MaxAllocations`, which is a replicated rule, removes that limit.
