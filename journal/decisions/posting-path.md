# A posting's path outside the ledgers

## Problem

At 420,000 postings/s of `tiered` with two shards, the nodes took 49 us for a posting, and the load generator another 4.6. Profiles of
every node (6 s, one run) ranked the parts outside the ledgers and the finder. There were 197,000 cycles/s.

| Part | Cores before | After | What a posting or a cycle needs |
|---|---|---|---|
| Load generator, with the SDK | 1.93 | 1.16 | About 0.5: five random misses for a posting, and 400 bytes through TLS for a cycle |
| Gateway | 1.13 | 0.86 | About 0.4: two look-ups for a posting, and 100 MB/s through TLS |
| Shards' `Apply`, six replicas | 0.89 | 1.00, unchanged code | About 0.45: two hashes, about 25 cache lines and 400 bytes of copies for a cycle |
| Shards' compression of log entries and outcomes | 0.93 | 0.69, by other work | |
| Drivers | 0.61 | 0.36 | About 0.25: 45 cache lines and 550 bytes of commands for a cycle |
| Shards' sockets, Raft, log and scheduler | About 1.15 | About 1.05 | |

"After" is one run of 20 s on 27 cores, with the other changes of that hour. The limits are estimates. The aim was half of each role, and it
is **missed**: the load generator fell by 40%, the gateway by 24% and the shards by about 12%.

## Changes

Each row compares the functions that it replaced, in those two profiles, unless it says otherwise. They are single runs.

| Change | Before | After |
|---|---|---|
| The gateway decodes plain posts into pooled messages whose strings alias the request | 330 ns a posting | 95 |
| It looks up 64 posts' members under one lock, hashes each name once, and routes without copies | 550 | 300 |
| It queues an accepted result as 32 bytes, and encodes that directly | 170 | 90 |
| It encodes an outcome without a message tree | 520 ns a cycle | 260 |
| The SDK's order keys are in a flat table, which it updates in batches with prefetching † | 480 ns a posting | 190 |
| Its results are allocated 32 at a time † | 155 | 50 |
| The generator's names are one string, and a pending post keeps no message † | 355 | 50 |
| A day's ties are resolved 128 at a time (`BenchmarkGenerateAccounts`). A seed gives the same day | 410 | 170 |
| The driver's cycle has 9 aligned cache lines instead of about 12, a removal touches no other cycle, prefetches run up to three chunks ahead, and most answers to a reveal skip `advanceCycle` (`BenchmarkLeader`, alternating) | 2,641; 2,702; 2,826; 3,255 ns a cycle | 2,051; 2,144; 2,503; 2,785 |
| The same with padding, a prefetching sweep, and tasks that are stored by field | | 1,931; 2,154; 2,235; 2,257 |
| The SDK sends a message in one frame with its prefix (110,000 postings/s, alternating): the gateway's CPU time in 6 s | 2.17; 2.16; 2.21; 2.16 s | 2.09; 2.11; 2.06; 2.00 |

† The first figure is from a cluster of single replicas at 150,000 postings/s on four full cores, which overstates it.

All but the last row, without any other change, alternated with their parent at 110,000 postings/s, with one shard and single replicas on four cores. Each run passed its audit.
A third of the load there is a fixed cost, so the gains are smaller.

| us a posting | Before | After |
|---|---|---|
| Load generator | 4.45; 4.68; 4.57 | 3.57; 3.66; 3.64 |
| Gateway | 3.56; 3.68; 3.48 | 3.17; 3.37; 3.35 |
| Shard | 4.54; 4.78; 4.57 | 4.36; 4.36; 4.53 |
| Ledgers, whose code is the same | 13.4; 13.9; 13.4 | 13.8; 14.3; 14.2 |

The costs: a kept `WriteResult` retains up to 31 others, a pipeline has 10 KiB more, and a deferred post copies its names so that it does not retain its request.

## Undone

| Attempt | Result |
|---|---|
| A ring from sequence to record in the shard, with and without prefetching two steps ahead | `Apply` took 1,668 to 1,840 ns a cycle against 1,658 to 1,802. The guess, from the hash index's share of the profile, was 8% less |
| Rotating a cycle's legs in place, and loading all of the outcome index's buckets at once | 1,298 to 1,580 ns against 1,386 to 1,557 |
| The gateway joins a response with its prefix | 4,585 to 4,799 write calls a second against 4,795 to 4,902 |

## Framed connections between nodes: not built

gRPC, TLS and sockets are 8.4% of all nodes' samples at this load, and the scheduler is 2.5%. With Raft they were 26% at low rates. Of the 8.4, socket calls are 2.7,
the cipher 1.0, the rest of TLS about 0.6, joining frames into a message 0.7, and the archive's syncs 0.5. That leaves under 3 for gRPC itself, and a framed protocol would keep
about a third of it, beside the gRPC path that release 0.5.0 needs. So it could gain about 2%.

## Fixed limits

| Limit | At 540,000 postings/s on two shards and one gateway | Change |
|---|---|---|
| 16,384 unanswered Reserves from a shard, and 200 for each ms of commit delay | Ledger 1 needs about 128,000 a second from each shard, so an answer time of 160 ms was a ceiling. Slow syncs exceed that | A tenth of the measured window is added, which raises it to 260 ms. In virtual time at 200 ms, 400,000 Reserves are answered within 4 s instead of 291,000. A ledger that is short of CPU gets up to 100 ms more backlog |
| 100,000 unanswered writes on a ledger, for each gateway | A stall of 0.6 s, where the ledger itself allows 1 s | 200,000. The limit of 48 MiB stays |
| The driver, which is serial with its answers | About 25% of a core, from 40% | |
| 65,536 unanswered claims; `max_in_flight_cycles` | About 0.6 s of claims; 125,000 cycles in flight of the finder's 375,000 | None |
| A gateway's reader of one stream | 7% of a core for ledger 1 | None |

These are computed from the profiles at 420,000 postings/s. The outcome tracker sees only submitted cycles, and none that a finder finds.

## Refusals below the capacity

On 24 machines at 1.1 million postings/s, the gateway of ledger 1 refused 8% of its writes, and at either rate the first 12 s had a p99 of 2.5 to 4 s. The ledger's leader refused in only four
of the first 45 seconds. Most other refusals came in or after a second in which that gateway's netting delay rose, so the likely source is the posting limiter. No counter tells the sources apart.

- At the start, the delay passed the limiter's threshold in the second second. Its throughput was an average over 2 s, in the first of which nothing can have been processed. Ledger 1 then got about a quarter of its load, which a stall of the runner may also explain.
- Later, one runner sent nothing to ledger 1 for up to 2 s, without any refusal or lag, and then twice its rate. In the limiter's model such a catch-up ends as early as the capacity allows.

| Option | In the model, with a stall of 0.4 s one second after a cold start | `posting-overload` on four cores, alternating: the worst second |
|---|---|---|
| Before | The longest latency is 1.41 s | 2,883; 2,795; 2,597 ms |
| A congestion's first 2 s use the best throughput of any recent second | 1.23 s | 2,825; 3,707; 3,583 ms. Undone |
| **The throughput counts from the first processed posting** | Under 1.25 s, which is the usual latency and the stall | Not run: it acts only in a load's first seconds |

The chosen change has not run on separate machines.

## The p99 of `bursts`

[Admission by capacity](admission-by-capacity.md) had left it 2 to 6% above release 0.5.0's. That did not repeat. These are `bursts --rate 8000 --duration 21s --defer-audit` with three
replicas on four cores and a tmpfs, on a machine with a load average of about 90.

| Build | p99, ms, with five seeds |
|---|---|
| Release 0.5.0 | 1,215; 1,190; 1,186; 1,120; 1,122 |
| d06a99d2, which has the new admission and the fair share | 1,114; 1,131; 1,156; 1,468; 1,109 |
| With this entry's changes and the finder's of the same hour | 1,661; 1,083; 3,243; 982; 1,016 |

Tests shared those cores during the first seed, and a second cluster during the run with 3,243. The gain of the last row is in the time to find a cycle, so it is the finder's.

Counters in a patched build showed that the finder never reached its in-flight limit, at rates of 8,000 to 30,000. The only new mechanism that acted was the driver's window. It falls back to its base
between two sweeps, and on full cores it then held up to about 1% of the commands for a round trip, on the three fastest ledgers. A window that kept its size for 2 s held none, but the p99 was
1,349, 1,332, 1,539 and 1,365 ms against 1,162, 1,165, 1,229 and 1,374 (`--rate 25000`, single replicas, alternating). It was undone. The earlier runs wrote to a busy disk, which these did not.

## What stands in the way

- A shard's `Apply` is flat: hashes 12%, the outcome index 11%, decoding 10%, loading the records of decisions 10%, and encoding again 10%. Three replicas pay each.
- HTTP/2 and TLS to the clients are about a third of the gateway and 15% of the load generator. Fourteen pipelines send 1,400 messages a second at any rate, and each 16 KiB of outcomes takes a system call.
- The load generator decodes every outcome to time it, which is a sixth of its samples.
- The sum of a day's opening balances stays serial, because each collision of two amounts takes random numbers from the one stream. For 200 s at 820,000 postings/s it takes 49 s of CPU time (one run), over a third of it in those collisions.
