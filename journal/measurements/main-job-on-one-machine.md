# The main job on one machine

All runs had a virtual machine with 32 cores and 80 GiB of free disk, on a host with other tenants. The same rate took up to a quarter more CPU time in one run than in the next.
[final-one-machine-runs.md](final-one-machine-runs.md) has the final figures. In the five-minute run below, from d0777225 (seeds 9310 to 9313 for its table), the load generator kept its acknowledgements on a tmpfs.

## What limits `tiered`

| Postings/s | Length | Settings beside two shards | p99 | Cores | Ledger 1's apply loop | Audit |
|---|---|---|---|---|---|---|
| 300,000 | 300 s | | 1.27 s | 20.2 | 70% | Passed: 222,400 discharges/s |
| 340,000 | 210 s | `netting_window=250ms` | 1.40 s from second 60; 2.97 s with the first 40 s, on memory that the machine had never touched | 22.5 | 77% | Not run |
| 400,000 | 25 s | Three shards | 1.54 s, and rising | 24.7 | 84% | Passed: 277,400 discharges/s |
| 210,000 | 20 s | `netting_window=0s` | 0.93 s | 13.9 | 48% | Not run |

1. **The disk's size** chose the five-minute rate: 90 million postings left 8 GiB free. A deferred audit needs the whole history.
2. **Ledger 1's apply loop** takes about 6.8 us for a posting at every rate, so it is full near 430,000 postings/s. Its workers [wait for a core](../decisions/workers-on-a-full-machine.md) on a full machine.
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

## What stands in the way

CPU time does, and no part of it is large. These are shares of one `perf` profile of all nodes, at 50,000 postings/s with three replicas on five cores.

| Part | Share | Largest possible gain, and its price |
|---|---|---|
| Ledgers' `Apply`, on three replicas | 27% | No function has over 1.6%. Followers that apply effects would keep most of it, and lose the digests' check |
| gRPC, TLS, sockets, the scheduler and Raft | 26% | Mostly a fixed cost, which is smaller at the highest rates; see the windows below |
| Encoding history, on three replicas | 11% | 7%, if followers copied blocks [that nobody checks](../decisions/bytes-for-a-posting.md#not-built) |
| The active finder; the standby | 10%; 3% | The standby's share is the price of a quick takeover |
| Allocation, collection and page faults | 10% | Marking is 1.8%, and no allocating function has over 0.4% |
| Compressing and decompressing log entries | 4% | Half of it with S2, for 255 more bytes a posting on a disk that is also near its limit |

`sparse` at its full size on separate machines is as flat: ledgers' `Apply` has 20%, history 10% and the searches 9%. So 35 us on `tiered`, or 110 on `sparse`, needs about half of *every* row, or half of the legs.
A cycle empties one debt, so [the legs fall by only a few percent](../decisions/planning-goroutine.md#fewer-legs).

These variants ran as five clusters at once on 32 cores, at 45,000 postings/s for 12 s with two shards. The host withheld 3 to 6 cores, so only the figures of one run compare.

| Variant | us a posting, in three runs | Verdict |
|---|---|---|
| Unchanged | 138.5, 123.3, 133.9 | |
| A profile-guided build | 135.9, 120.9, 129.1 | 2 to 4%, for 5 CPU minutes in a first build and a profile that must follow the code. Not kept |
| 1.5 threads for each busy core instead of 3 | 129.4, 125.4, 124.4 | Uneven, and ledger 1 would get fewer workers. Not kept |
| Batch windows of at least 30 ms for shards, their drivers and ledgers | 132.2, 120.2, 120.5 | About 0.3 cores, which is 1% at the highest rate. At 210,000 postings/s it raised the p99 from 1.15 to 1.30 s. Not kept |

The p99 of 0.75 s at 210,000 postings/s conflicts with the CPU target. A cycle on the slowest ledger needs 0.57 s, and a sweep comes every 0.2 s, so the target is missed even without the netting window, which saves 7 to 12% of the legs.

## Overload and failover

Offered 680,000 postings/s, the new limiter had a worst second of 3.2 s and then held 2.4 to 2.6 s, where the old one alternated up to 3.7 s. The first peak still exceeds 3 s.
The cycles of 8 s and more in such runs are those of the fourth limit above. After a kill at 240,000 postings/s, the longest cycle took 1.41 to 1.76 s, against 1.35 s without a fault.
