# Apply the netting window only where it pays

## Problem

On `tiered-peak`, where no two amounts are equal, every cycle waited 350 ms for a window that exists for
[chains of equal amounts](netting-window.md). That was 44% of the median latency.

## What the window buys

`bench/netting`, in virtual time, with the window always on or always off. "Planned" runs from the posting of a cycle's last debt to its start.

| Traffic | Legs for each discharge, 350 ms | With 0 | Value with 0 | Planned p50/p99, 350 ms | With 0 |
|---|---|---|---|---|---|
| `tiered`, 400,000 firms, 10,000/s for 60 s | 3.11 | 3.19 | +0.01% | 348/358 | 47/254 |
| The same, 30,000/s for 30 s | 2.83 | 2.92 | -0.07% | 350/531 | 81/325 |
| The same, 60,000/s for 20 s | 2.66 | 2.80 | -0.02% | 350/527 | 80/309 |
| The same, 120,000/s for 20 s | 2.41 | 2.59 | | | |
| Equal chains, 120 s | 1.22 | 2.57 | | | |

The guess was that only equal chains gain. But at high rates several postings of one debt arrive within a window and share their legs, so the
cost of skipping it rises with the rate, and is greatest where legs limit the cluster.

## Options

1. **Detect chains in a sample of one amount in eight.** The first prototype. A market whose chains all have one round amount is
   missed seven times in eight, and a debtor that pays many creditors the same amount counted as a chain.
2. **Detect chains in every posting, and skip the window otherwise.** This loses the plan of a burst that follows ordinary traffic,
   because a burst was recognised by the postings that wait: the test's book cleared 210 in place of 300. It also disables the pacing of a takeover and
   the sparing of the busiest ledger, which both count waiting postings.
3. **Apply the window for any of three reasons:** 2% of the last 500 postings adjoin one of equal amount; over 14,000 postings arrive in a second; or the
   recent postings are a quarter of a batch that would be planned whole.

## Choice

Option 3. At the threshold the window saves under 3% of the legs. Above it the finder behaves as before, and `netting_window=0s` trades legs for latency.

| Traffic, seed 41 | Legs for each discharge, before and after | Value | Planned p50, before and after |
|---|---|---|---|
| `tiered`, 2,850/s for 90 s | 3.23; 3.26 | -0.03% | |
| The same for 60 s, funded at 15% | 7.45; 7.46 | -0.03% | 438; 174 |
| `sparse`, 5,000/s for 30 s | 3.97; 3.97 | Equal | 349; 63 |
| Equal chains, 40 s | 1.10; 1.10 | Equal | 188; 188 |

[latency-of-a-cycle.md](../measurements/latency-of-a-cycle.md) has the gain on a cluster.
