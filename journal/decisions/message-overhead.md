# The fixed cost of messages

## Problem

`tiered-peak` used 2.3 to 3.0 cores against a target of 2, and `idle` 0.5 to 0.8 against 0.2. Applying entries is 9% of the first and 2% of the
second. The rest is the cost of waking a process whose caches are cold.

| Share of the samples, on 4 busy cores | `tiered-peak` | `idle` |
|---|---|---|
| Sockets in the kernel, and TLS | 14 | 16 |
| gRPC and HTTP/2 above TLS | 13 | 18 |
| The scheduler; the runtime's monitor thread | 6; 6 | 9; 9 |
| Log writes and their syncs | 9 | 9 |
| The collector | 5 | 2 |
| The benchmark's requests for each node's status, without their messages | 1.3 | 2.6 |

An idle cluster sends 1,700 to 2,700 messages a second, and each costs about 200 us with all that it causes.

## Changes

| Change | Alone, in shares of `tiered-peak`'s samples |
|---|---|
| Socket calls that the scheduler does not see | The monitor thread 6.3 to 4.6, the scheduler 6.0 to 5.0, system calls 18.0 to 14.1 |
| The meter takes no sample of its own while its caller asks each second. It had asked every node twice | Statuses 1.3 to 1.0. This removes a cost of the measurement, not of the product |
| A small heap grows by 6 s of allocation instead of 2 s | Not measured alone. At most 3, for 0.2 to 0.3 GiB |

Together, alternating on a quiet 32-core machine with runs of 12 s: `tiered-peak` took 2.95 and 2.93 cores before, and 2.42 and 2.62 after, at an
equal latency. `idle` took 0.79 and 0.70 in one pair. So both targets are still missed.

Raw socket calls had been rejected, because the monitor thread also preempts. It still wakes at the next timer, and Raft always has one, so a long
query on a node with one thread delays a message at most until Raft's next deadline.

## An idle cluster's messages, by source

A counter in the codec, for 10 s of the standard profile on five cores of a busy machine. The second column follows the change below.

| Messages a second | Before | After |
|---|---|---|
| Raft and the members' questions, ledgers | 1,108 | 829 |
| Raft and questions, shard; the finders' lease, with its replies | 100; 40 | 99; 40 |
| The watchers' polls, with their answers | 381 | 364 |
| Linearizable polls of the ledgers, with their answers: revocations, the close, moves, trades, refusals, the finders' clocks, the shard | 298 | 289 |
| Heartbeats of the three subscribers | 206 | 225 |
| The log archive | 213 | 223 |
| Probes of a route that has been silent for 250 ms, with their answers | about 380 | about 10 |
| All | 2,754 | 2,102 |

Five of those polls had their own phase, so each took its own quorum round, which woke the leader and both followers. They now run at multiples of their
period. The probes depend on the machine's other load, and their fall is no gain of that change.

Side by side, one run each, that took 825 to 727 ms of CPU time a second with the data in memory, and 806 to 823 on a disk that other work kept busy. On a quiet machine, `idle` gave 0.8, 0.6 and 0.6 cores
before and 0.6 three times after, to one decimal place. **So no gain is shown there, and the target of 0.2 cores is missed.**

No source is large. The leaders have 43% of the time, the followers 27%, the shard 13%, the finders 9%, and the archive and the gateway 4 to 5% each. A follower alone takes 7 to 9 ms a second, for six entries with
their syncs, its questions and the read rounds, in 75 to 115 context switches. **The 28 followers together therefore exceed the target.** They cannot get fewer entries: a follower deposes its leader after twice the longest gap, from 300 ms on,
and the routes' probes and the shard's view of the ledgers count on the same entries.

## Not built

| Idea | Why not |
|---|---|
| A framed protocol in place of gRPC | It would keep about a third of gRPC's 13 points, and all of the kernel's. That is 9% of `tiered-peak` and about 3% of a busy cluster, for a second implementation of reconnection, flow control, relays and stripes beside the one that release 0.4.0 needs. |
| Quiescent groups | The only way to 0.2 cores: idle entries, heartbeats, read barriers and polls must all stop. Five failure detectors count on those messages within 250 to 600 ms. |
| One command for a cycle's legs on a ledger | The ledger already opens a swap once for consecutive legs, and the log's compression removes the repeated terms. What remains is under 2% of a ledger's time. |
