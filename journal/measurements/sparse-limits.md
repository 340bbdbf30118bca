# Why `sparse` degrades after 30 seconds

## Method

`cervane bench sparse --duration 90s --seed 4101 --set shard_count=2 --defer-audit` ran on 32 idle cores at ecafae7c, once on the disk and once on a tmpfs, and was stopped before its audit.
The stage metrics and the kernel's counters were read every 10 s. The p99 is that of the worst second.

| Second | Cycles/s | p99 | Disk | Idle cores | On a tmpfs: cycles/s | p99 | Idle cores | Planning goroutine |
|---|---|---|---|---|---|---|---|---|
| 10 | 19,000 | 1.0 s | 145 MB/s | 24 | 19,000 | 1.0 s | 25 | 39% |
| 20 | 35,000 | 1.1 s | 354 | 16 | 36,000 | 1.0 s | 20 | 65% |
| 30 | 56,000 | 1.3 s | 533 | 11 | 57,000 | 1.1 s | 14 | 79% |
| 40 | 67,000 | 3.5 s | 626 | 8 | 74,000 | 1.1 s | 9 | 87% |
| 50 | 71,000 | 3.9 s | 629 | 6 | 84,000 | 1.2 s | 6 | 97% |
| 60 | 57,000 | 9.5 s | 407 | 12 | 85,000 | 1.6 s | 5 | 99% |
| 70 | 42,000 | 16.8 s | 427 | 17 | 87,000 | 2.0 s | 4 | 99% |
| 80 | 61,000 | 21.6 s | 873 | 7 | 86,000 | 2.9 s | 4 | 100% |

## Causes

1. **Nothing degrades: the load rises.** The graph starts empty and fills for a minute, until most new debts close a cycle of 7 or 8 hops. The postings are constant, but the legs rise from under 100,000 to 600,000 a second.
2. **The disk saturates first,** at second 30 to 40. Every log's sync then takes longer, snapshots take seconds, and cores go idle, which is why the earlier runs saw only 17 busy.
3. **Without the disk, the cores saturate** at second 50 to 60: the ledgers use 16.6, the finders 5.6 and the shards 3.4, or 270 us a posting in all. The planning goroutine is always busy then, but its queue stays flat until second 70.

## Why the legs cannot fall

No two amounts are equal, so a cycle discharges one debt, and the legs of a discharge are the length of its cycle. The planted chains give a quarter of the discharges, in 3.9 hops. The others need cycles among random
remainders, and netting keeps that graph at the density at which cycles of 8 hops just appear. These options were reasoned about, and not built:

| Option | Why not |
|---|---|
| Wait 2 s for each planted chain | The remainders need the same long cycles: 2% fewer legs. |
| At most 6 hops while busy | About a fifth fewer legs, but the graph must be twice as dense, and the longer cycles that it holds would be late by minutes. |
| Leave the smallest debts | 0.5% of the value is about a quarter of the debts, which then are never discharged. |
| Reuse a search's trees | At most 0.6 of 27 cores. |

So 110 us a posting requires 13 us a leg in the ledgers, shards and archive together, where they take 35, and half of the bytes for a leg.
