# Only the first posting of a debt ends its window

## Problem

Each leg costs the ledgers and shards about 15 us, and `tiered` has 1.0 to 1.4 for each posting. The netting window should let the postings of a busy debt share a leg. But every posting ended a window of its own,
and the finder then netted the whole debt. So a debt with a posting in every step was netted in every step, with whatever had arrived in the last 10 ms.

## Change

A posting that raises a positive debt links nothing. The debt is in the graph already, or enters it with an earlier posting, so no posting waits longer than the window.
Such a posting still waits for a chain of equal amounts. While a release is in progress, or for a batch plan, every posting links as before.

| `bench/netting -shape tiered`, one run each | Legs | Legs on ledger 1 | Discharges | Value | p99 until planned |
|---|---|---|---|---|---|
| 1.1 million postings/s, seconds 20 to 25 | -5.9% | -8.1% | The same | The same | 583 to 580 ms |
| 540,000, the first 10 s, with 120 ms to a grant | -5.9% | -7.0% | The same | The same | 629 to 636 ms |
| 120,000, 30 s, with [the other changes](concurrent-commits.md) | -1.9% | -2.8% | The same | The same | 527 to 526 ms |

## What failed

Other choices of the reverse debt, in 14 s at 540,000 postings/s. The value differs by under 0.04%.

| Choice | Legs | Legs on ledger 1 | Discharges |
|---|---|---|---|
| The largest | -3.7% | +1.9% | -4.6% |
| The largest, if the pair has debts on 6 ledgers | -3.0% | -0.3% | -2.7% |
| The same, unless the usual choice covers the debt | -3.0% | -1.1% | -2.1% |
| Never ledger 1 while there is another | -0.3% | -4.0% | -0.5% |

The guess was that the debts that a busy pair keeps open are a small, fixed stock. But legs and discharges fall together: a cycle that is avoided is a debt that is not emptied. The last row could
relieve ledger 1 by about 2%, but its cycles need cash and a slower ledger instead of a set-off, so it was not kept.
