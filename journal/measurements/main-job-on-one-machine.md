# The main job on one machine

All runs had a virtual machine with 32 cores and 80 GiB of free disk, on a host with other tenants. The same rate took up to a quarter more CPU time in one run than in the next.
[performance.md](../../docs/performance.md#results) has the final figures, from d0777225 with seeds 9310 to 9313. In those runs the load generator kept its acknowledgements on a tmpfs.

## What limits `tiered`

| Postings/s | Length | Settings beside two shards | p99 | Cores | Ledger 1's apply loop | Audit |
|---|---|---|---|---|---|---|
| 300,000 | 300 s | | 1.27 s | 20.2 | 70% | Passed: 222,400 discharges/s |
| 340,000 | 210 s | `netting_window=250ms` | 1.40 s from second 60; 2.97 s with the first 40 s, on memory that the machine had never touched | 22.5 | 77% | Not run |
| 400,000 | 25 s | Three shards | 1.54 s, and rising | 24.7 | 84% | Passed: 277,400 discharges/s |
| 210,000 | 20 s | `netting_window=0s` | 0.93 s | 13.9 | 48% | Not run |

1. **The disk's size** chose the five-minute rate: 90 million postings left 8 GiB free. A deferred audit needs the whole history.
2. **Ledger 1's apply loop** takes about 6.8 us for a posting at every rate, so it is full near 430,000 postings/s. With workers, under a third of the work should be serial. Whether they start too
   late, or wait for a core, is not established. Time the owner's sleeps in `tasks.Pool.Await` next.
3. **CPU time**, at 62 to 67 us for a posting. 310,000 discharges/s need about 420,000 postings/s, and no run kept more than about 30 cores busy. The profile is flat: no function has over 5%.
4. The longest latency grew without bound from about 320,000 postings/s, because a leg paid at most 64 obligations of the busiest pair in each round trip. [That limit has risen](../decisions/pair-window.md).

## Changes

| Change | Gain alone |
|---|---|
| A sender for each ledger in the load generator | The schedule holds at 760,000 rows/s instead of 375,000 |
| The leader does not decompress its own entries, and a follower with a backlog decompresses ahead | Decoding was 9% of the apply loop, by profile. Not timed |
| Finders share the newest record's reduction | Half of 2% of a ledger's samples, by profile. Not timed |
| Workers start at 85% utilization and stop at 45%, instead of 70% and 30% | Not measured alone. They add 40% to a ledger's CPU time |
| `netting_window=250ms`, not the default because equal chains need 350 ms | At 270,000 postings/s, p99 1,111 ms against 1,203, for 1.8% more CPU; one run each |
| Failed: huge pages for the executable's code, by `MADV_COLLAPSE` | 0 to 5% of a small cluster in two side-by-side runs, within the noise |

[message-overhead.md](../decisions/message-overhead.md) has the changes that concern light loads. The CPU time for a posting equals that of release 0.4.0, although it now includes the log archive and the
compression that halves the disk's traffic. Peak memory was about 3 GiB higher in every busy case, for [two reasons](../decisions/peak-memory.md).

## Overload and failover

Offered 680,000 postings/s, the new limiter had a worst second of 3.2 s and then held 2.4 to 2.6 s, where the old one alternated up to 3.7 s. The first peak still exceeds 3 s.
The cycles of 8 s and more in such runs are those of the fourth limit above. After a kill at 240,000 postings/s, the longest cycle took 1.41 to 1.76 s, against 1.35 s without a fault.
