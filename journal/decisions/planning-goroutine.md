# The planning goroutine at 420,000 postings a second

## Problem

On `tiered` the goroutine was 93-97% busy from 370,000 postings/s on. In a profile of `bench/netting` at 420,000, it computed alone for 4.1 s of 12 on a busy machine: 1.1 s following legs, 1.0 s adding arcs,
0.6 s copying the graph and 0.5 s freeing arcs. The parallel steps took 22 s of CPU, 13 of them in sweeps, but ran on only one to three workers, because their
thresholds were chosen to save wake-ups at low rates. Allocation was 0.2 s, all of it the growth of tables, so nothing was gained there.

## Changes

`bench/netting -shape tiered -rate 420000 -duration 8s -workers 16` ran with seeds 771 to 773 on 32 cores. The seven variants of a seed ran side by side, and the host withheld some CPU, so compare only within a seed.
Wall time is that of the planning goroutine, with the loading of the accounts. CPU is that of applying, planning and jobs.

| Change alone | Wall, s | CPU, s | Legs a discharge |
|---|---|---|---|
| None | 8.9, 12.7, 6.6 | 12.9, 18.0, 10.4 | 2.06-2.08 |
| Fill the window and free arcs beside the events | 8.9, 12.6, 6.6 | 13.2, 18.6, 10.3 | 2.06-2.08 |
| Copy the graph in 16 parts | 8.8, 12.9, 6.5 | 13.4, 19.8, 10.4 | 2.06-2.08 |
| Two to four times the workers for events, links and sweeps | 7.9, 11.0, 5.9 | 18.3, 24.4, 14.4 | 2.06-2.08 |
| Sweeps every 300 ms | 8.5, 12.0, 6.1 | 13.2, 17.8, 9.5 | 2.02-2.03 |
| Wider routes | 9.3, 13.3, 6.6 | 14.2, 19.9, 10.5 | 2.04-2.05 |
| All | 7.5, 10.1, 5.4 | 19.3, 24.8, 15.3 | 1.98-1.99 |

The first two gain nothing measurable alone, when few workers run. More workers cost about 0.6 cores, probably in spinning for the commit lock. The value falls by 0.12 to 0.19%.
On a cluster with its data on a tmpfs, one run of 20 s at 420,000 postings/s had the goroutine 83-84% busy at up to 208,000 cycles/s, with a worst p99 of 1.6 s and 4 idle cores. It was stopped without an audit.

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
