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

## Not built

| Idea | Why not |
|---|---|
| A framed protocol in place of gRPC | It would keep about a third of gRPC's 13 points, and all of the kernel's. That is 9% of `tiered-peak` and about 3% of a busy cluster, for a second implementation of reconnection, flow control, relays and stripes beside the one that release 0.4.0 needs. |
| Quiescent groups | The only way to 0.2 cores: idle entries, heartbeats, read barriers and polls must all stop. Five failure detectors count on those messages within 250 to 600 ms. |
| One command for a cycle's legs on a ledger | The ledger already opens a swap once for consecutive legs, and the log's compression removes the repeated terms. What remains is under 2% of a ledger's time. |
