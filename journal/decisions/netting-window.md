# Match equal amounts at once, and hold everything else for a short window

## Problem

The key number is obligations fully discharged per second, and the cluster pays for each leg. A chain of four equal debts
takes one leg for each discharge. Netted eagerly, its first debt is sliced against old debts along paths of 6-8 hops
before the rest of the chain has arrived, because commit delays differ by up to 230 ms between ledgers. But any hold adds
to the latency of the cycles that it delays, and the target of 1.0 s leaves about 100 ms above the slowest commit delay.

All figures are from `bench/netting -stream` on the generated day (40,000 participants, 2,000 chains/s, posted over
200 ms, 10% with unequal amounts, 5% unmatched debts). "Planned" is the time from the posting of a cycle's last debt to
the cycle's start, commit delay included; settlement adds about 620 ms at p99.

## Attempts

**1. Eager: the shortest cycle after each posting.** 1.40 legs per discharge over the first minute, which looked
acceptable. That was a wrong reading: the residual graph is still too sparse to close many cycles. Over three minutes it
is 3.49, and it keeps rising.

**2. Equal amounts at once, the rest after a window.** An index on (debtor, amount) follows a chain with one hash look-up
for each hop, whatever the degrees. Other debts stay invisible to the general search until the window ends. The window
counts from the debt's arrival at its ledger (when it is seen, less the commit delay), so the debts of a chain mature
together and a debt on the slowest ledger waits least. At the end of its window a debt is first searched among the other
recent debts of at least a quarter of its size, which finds chains with unequal amounts. Three minutes:

| Window | Legs per discharge | Planned, p99 | Of the bound |
|---|---|---|---|
| 0 | 3.49 | 258 ms | 97.26% |
| 250 ms | 2.43 | 258 ms | 97.13% |
| 350 ms | 1.52 | 355 ms | 96.90% |
| 450 ms | 1.30 | 454 ms | 96.78% |
| 500 ms | 1.30 | 504 ms | 96.78% |

With 500 ms the cluster's p99 at the peak was 1.07-1.13 s. The window was too long, and a shorter one cost legs.

**3. A longer wait only on evidence.** At 350 ms most of a chain has arrived, so a debt of an incomplete chain nearly
always adjoins a recent debt of the same amount. Only such a debt waits on, by 1.5 s. At 350 ms this gave 1.31 legs per
discharge (from 1.52), and at 250 ms 1.45 (from 2.43). It had a cliff: as soon as 1% of the cycles come from extended
debts, the p99 jumps. On the six-minute day it was 356 ms with a window of 350 ms and 1,798 ms with 300 ms.

**4. A second window, and 1.5 s only while a ledger is silent.** The same legs; the p99 at 300 ms fell from 1,798 to
598 ms, and the p99.9 at 350 ms from 1,850 to 700 ms. A ledger's failover still does not slice the chains that wait for it.
The price: chains posted over 2 s take 3.54 legs per discharge with the default window, against 2.83 with the fixed
extension. Such a market should set `netting_window` to 2.5 s, which gave 1.42.

## Value against window

The six-minute day has 3 million obligations (seed 11, attempt 3; attempt 4, rerun at 300 and 350 ms, gave the same value).
World-trade arrives evenly over 60 s.

| Window | Day: of the bound | Day: legs per discharge | World-trade: of the bound |
|---|---|---|---|
| 0 | - | - | 91.1% |
| 200 ms | 96.96% | 2.22 | - |
| 350 ms | 96.58% | 1.52 | 90.9% |
| 500 ms | 96.55% | 1.50 | - |
| 2 s | 96.55% | 1.50 | 94.1% |
| 5 s | - | - | 94.8% |
| 10 s | 96.61% | 1.58 | - |
| 15 s | - | - | 97.1% |
| 30 s | - | - | 98.0% |
| 60 s (61 s for world-trade) | 96.68% | 1.59 | 100.0% |

Value rises only when the window holds a good share of the whole book. No window within the latency target does, so the
default is chosen for legs: **350 ms**, the shortest window on the flat part of that curve. A book that is loaded at once
is recognised as a burst and planned whole: world-trade, replayed on the cluster, cleared 99.99999% of the bound.

## What stays short

A stream of unrelated heavy-tailed debts (4,000 participants, 300,000 debts, 99% unmatched) reaches 85% of the bound, the
same as the eager baseline, and 90% with a window of 5 s in a day of 37 s. Planned as one backlog it reaches 99.9%. Small
debts that are netted early are missing as connectors when a large debt arrives later. No choice of cycle that was tried
changes that; see [netting-value.md](../measurements/netting-value.md).
