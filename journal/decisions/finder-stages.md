# Applying and linking on several goroutines

## Problem

On separate machines the finder's planning goroutine was 93% busy at 520,000 postings/s, while its process used 2.6 of 8 cores.
500,000 discharges a second need 690,000 postings/s. In `bench/netting` at that rate, a posting took 1.8 us of that goroutine:
applying 0.38, linking and netting mutual debts 0.70, sweeping 0.55 (of which 0.35 under the commit lock), and the rest 0.18.

All figures are single runs of `bench/netting -shape tiered` on a machine with a load average of 12 to 36, old and new side by side.

## Options

| Design | Verdict |
|---|---|
| A lock for each participant, and every operation concurrent | Reasoned about. About seven acquisitions a posting, each a cache line from another core, and the largest dealer is in a fifth of them. |
| One record for both directions of a pair, with its amounts | Reasoned about. A client owes its dealer on several ledgers, so most records would overflow. |
| A sweep that plans on a copy with amounts | Reasoned about. Mutual netting changes the dealers' debts faster than a sweep runs. |
| Finders that each take some ledgers | A prototype reached 511,000 discharges/s and lost 10.9% of the value. Not built again: only 15% of mutual debts share a ledger. |
| Stages that each divide the state their own way, without locks | Chosen. |

- **Applying** follows cycles and participants in order, and queues the arithmetic by ledger. Each ledger has its own table of debts and of
  accounts, so workers take whole ledgers, and one more takes the netting window. What affects the graph is listed, and done afterwards
  against the final figures. This is the only path, also with one worker.
- **Linking** divides the debts by pair, with both directions in one partition. A task nets mutual debts only if the payers' funds cover all of
  their debts, or the cycle needs no cash. Then no order of cycles can exhaust an account, and the accounts are changed afterwards. With
  scarce cash most mutual debts fall back to the planning goroutine.
- **A sweep** lists its choices outside the commit lock.

## Results

| Seconds of the planning goroutine for 15 s at 690,000 postings/s | Before | After | CPU before | CPU after |
|---|---|---|---|---|
| Steps of 10 ms, 6 workers: applying + planning | 3.8 + 13.6 | 2.7 + 12.2 | 27.1 | 31.4 |
| Steps of 30 ms, 8 workers | 3.5 + 12.0 | 2.4 + 9.6 | 28.0 | 33.5 |

In the second row, linking takes 3.7 s instead of about 7, and the sweep 3.9. The value is the same to four digits. Over 100 s at
600,000 postings/s, the goroutine was busy for 61 s.

The gain is smaller than the estimate of one half. A task's cache lines were last written by another core, so linking costs a third more CPU
when it is divided. A step therefore wakes a worker only for about 2,000 postings. Below 400,000 postings/s that is one worker; a finder
that falls behind takes longer steps, and so gets more.

## Not solved

Of those 61 s, about 27 are serial: following cycles 6, new and emptied arcs 7, the sweep's snapshot 5, the window 4, and starting cycles.
Sweeps still commit under one lock, for about 15 s, and the workers still meet after each stage.
