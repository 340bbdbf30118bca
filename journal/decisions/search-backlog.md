# A backlog of searches on `sparse`

## Problem

The first full-length run of `bench sparse --set shard_count=2 --defer-audit` (39c3041, 32 idle cores) fell behind at second 50, and
had not drained 280 s after the traffic. In a second run with the finder's state printed, the finder kept up on 4.9 cores. Settlement fell behind
first, at about 88,000 cycles/s of 6.7 legs, with 77% of the machine in use. Two things then made the backlog dearer:

- Debts entered the graph and waited there for their searches. With 2.3 million waiting, a search cost 45,000 scans instead of 5,500.
- Those searches spent enough at the busiest participants to start sweeps, which on this graph took 9 cores for no more cycles.

Two further runs lost 745 and 1,940 CPU seconds to the host's other tenants. The finder then got under 3 cores, and fell behind at second 20.

## Options

| Option | Verdict |
|---|---|
| Allow sweeps only if most scans are at hubs | Measured: that share is 0.07-0.25 in this backlog, and 0.16-0.4 on `tiered` at 3% funding, which needs sweeps. |
| Reuse a search's trees for the next cycle of the same debt | Reasoned about: a quarter of the searching. It must prove that no other parent replaces the used-up arc. |
| Leave postings in the netting window while over 20,000 quiet searches wait | Chosen. |

`bench/netting -shape sparse -rate 100000 -participants 200000 -duration 35s -seed 5 -max-in-flight 45000 -workers 2`, in which settlement
limits the rate, side by side, once:

| | Pairs at second 40 | Legs a discharge | Value | Planning CPU | p50; p99 until planned |
|---|---|---|---|---|---|
| Before | 1,958,000 | 6.91 | 2.4435e15 | 68.0 s | 0.4; 18.9 s |
| With the hold | 1,114,000 | 6.65 | 2.4599e15 | 64.2 s | 2.9; 9.2 s |

Under such an overload large amounts no longer overtake the held postings, so the median rises. Chains of equal amounts are not held.

## Not solved

A steady `sparse` takes about 25 of 32 cores, of which the finder's searches take 4. Half of their time is cache misses.
