# Batch windows

## Problem

At the required peak each of 14 ledgers logged 100 entries a second and the shard 250. Every entry costs a timer, replies
and stream messages, and every Raft round three log writes, whatever they carry. A cycle waits for its slowest ledger in
each phase, so a short window on a fast ledger does little for the p99.

## Options

`tiered` traffic, 40,000 firms, about 1,700 cycles/s for 15 s; one run each, several at a time on the shared machine.
The gap is the slowest ledger's commit delay less the ledger's own. With pacing, a client waits between its messages.

| Ledger's window, ms | Shard's | Pacing | Cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 10 | 4 | None | 4.59 | 681 | 1,002 |
| 10 + gap/2, at most 50 | 10 | Half of the window | 2.92 | 828 | 1,091 |
| The same | 5 | Half of the window | 2.98 | 822 | 1,079 |
| The same | 10 | None | 2.85 | 786 | 1,071 |
| 10 + gap/4, at most 50 | 10 | Half of the window above 10 ms | 2.87 | 817 | 1,071 |
| The same | 10 | None | 2.94 | 773 | 1,047 |
| 10 + gap/4, at most 40 | 8 | None | 3.07 | 767 | 1,047 |

The guess was that any window below the gap would leave the p99 alone. It does not, presumably because a cycle's first
claim waits for one ledger only, and because more ledgers come close to the slowest. Pacing saved nothing measurable and
cost 20 ms or more, so it was removed.

## Choice

10 ms plus a quarter of the gap, at most 40 ms, and 10 ms for a shard. The 10 ms shrink to 4 ms for a cluster whose
slowest commit delay is under 200 ms. It costs 80 ms at the median and 40 ms at the p99. `batch_window` overrides it.
A node computes its window when it starts, so a changed commit delay affects it after the rolling restart.
