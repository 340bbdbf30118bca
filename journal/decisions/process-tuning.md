# Threads and the collector when 48 processes share a machine

## Problem

A Go process assumes that it owns every core. Each message wakes a thread, which spins in search of more work, and a
small heap is collected every 4 MiB. The first idle standard profile used over 2 cores.

All figures are from the shared 32-core machine while other work kept its load average at 50 to 170. They rank the
options; they are not the cluster's figures, which are in docs/performance.md.

## Idle

One 6 s run each, with `GOMAXPROCS` set for every node, at about commit e603536.

| GOMAXPROCS | Cores | Of which the 14 ledger leaders |
|---|---|---|
| 32 | 2.28 | 1.38 |
| 4 | 2.02 | 1.18 |
| 2 | 1.85 | 1.04 |
| 1 | 1.55 | 0.86 |

The guess was that spinning made up most of the idle cost. It is at most a third. A leader used about five times a
follower's CPU, which pointed at the watchers' 182 polls in each interval; that interval has been lengthened since.

## At 2,000 cycles/s

`cluster up`, then `replay --cluster` of a 10 s day (seed 7), so that the variables reached only the nodes. Three
alternating rounds at commit 976aa37; every audit passed.

| Variant | Cores | p99, ms | Peak memory, GiB |
|---|---|---|---|
| 32 threads each | 5.2, 4.7, 5.4 | 1,077, 1,207, 1,067 | 4.2, 4.2, 4.1 |
| **Ledgers 2, coordinators 4, the others 32** | 4.3, 4.2, 4.9 | 1,144, 1,449, 1,079 | 3.9, 3.9, 4.0 |
| 1 thread each | 3.9, 4.0, 4.7 | 1,219, 1,198, 1,024 | 3.7, 3.7, 3.7 |
| As the bold row, without a 32 MiB floor under the heap | 5.5, 4.7, 5.1 | 1,034, 1,163, 1,091 | 2.9, 3.0, 3.0 |

By medians, the thread limit alone saves 0.9 cores, and the heap floor alone saves 0.8 cores for 0.9 GiB. The differences
in p99 are within this machine's noise.

## First choice, since replaced

A local cluster gave ledgers 2 threads and coordinators 4. One thread is cheaper still, but then a snapshot or a
collection takes its time from the thread that answers Raft heartbeats, and a node can never use more than one core.

`--enable-pprof` is off by default because the metrics address has no authentication, and anyone who reaches it could
keep the profiler running.

## Second round: threads and heap that follow the load

The idle cluster still used 1.2 cores, in 23,000 context switches a second, and grew from 2 to 3 GB in 7 minutes. The
growth had two causes. The 32 MiB ballast put each of 48 heaps' targets above 64 MiB, and garbage slowly filled them.
Without it, memory still rose by 34 MB a minute: gRPC kept every message of a Raft stream for a retry, up to 256 KiB of
payload, because that stream has no response. A heap profile with `memprofilerate=1` showed it; the retry buffer is now off.

Unless stated, each figure is one run, with the variants running at the same time on the shared machine, so that they met
the same noise. CPU time is the sum of the nodes' threads' `schedstat`.

| Idle, standard cluster | Cores | Switches/s |
|---|---|---|
| Ledgers 2 threads, coordinators 4 | 1.22 | 23,500 |
| Timer slack of 1 ms alone | 1.00 | 15,900 |
| One thread alone | 0.91 | 16,700 |
| **Both** | 0.68 | 9,700 |

- **Timer slack.** The runtime's monitor thread sleeps 20 us at a time while any goroutine runs, and every system call
  restarts it. A process cannot change that thread's slack in a build with cgo, so the supervisor and the systemd unit
  set it. The fear was that work stealing, which also sleeps, would slow a busy node. It did not: `bench settlement` with
  40 ms windows on a quiet machine gave 86,062 and 83,374 cycles/s on 10.3 and 10.7 cores, against 72,594 and 77,512 on
  15.1 and 11.8 without the slack.
- **Threads.** No fixed count suits a ledger that is idle at night and needs several cores at the highest load. A node
  now samples its CPU time four times a second and uses three threads for each busy core. In the same benchmark, two
  threads for every process gave 81,588 cycles/s on 10.6 cores (one run). A worker pool must be sized with
  `threads.GetLimit`, because `GOMAXPROCS` is 1 on an idle node.
- **Heap.** The ballast is gone. A heap may grow by the largest of 20%, the bytes that a collection scans, and two
  seconds of allocation (4 to 96 MiB). So a large heap without pointers needs 1.2 times its size instead of twice.

These three together took `tiered` traffic at 1,700 cycles/s from 6.57 to 4.59 cores, with p99 unchanged.
[batch-windows.md](batch-windows.md) has the next step.

| Idle, each added to the row above (a noisier run) | Cores |
|---|---|
| The changes above | 0.89 |
| No heartbeat within two ticks of an append, so that idle entries replace all of them | 0.83 |
| The notice stream's clock replaces 7 of 10 status queries; a follower's driver and the quorum probes have no timers | 0.74 |

On a quiet machine, three alternating runs of 94e02b2 and 84e72ed, which also differ in the ledger and the shard:

| | Before | After |
|---|---|---|
| Idle, cores | 1.19, 1.04, 1.04 | 0.49, 0.46, 0.41 |
| `tiered`, 40,000 firms, 1,900 cycles/s for 20 s, cores | 6.9, 6.2, 6.2 | 2.7, 2.2, 2.3 |
| p99, ms | 1,003, 1,000, 1,002 | 1,043, 1,040, 1,042 |
| p50, ms | 678, 677, 675 | 764, 752, 759 |
| Peak memory, GiB | 3.9 | 4.6 |

No failure detection timeout changed. In `bench recovery` the longest latency was 1,067 ms without a fault and 2,433 ms with one.

## Copies

| Change | Alone |
|---|---|
| A buffer pool that clears nothing. gRPC's clears 1 MiB for each message above 32 KiB | `BenchmarkCodec`: 50 to 29 us |
| Raft messages and log batches are encoded into reused buffers | `BenchmarkLargeCommands`: 1.27 to 0.97 MB allocated, 2.2 to 2.0 ms of CPU |
| The log between snapshots is at least twice the last snapshot | Not measured; it bounds snapshot writes to half of the log's |

At 67,000 submitted cycles/s, a ledger's profile has 65% in applying entries, 7% in the log, about 12% in gRPC, TLS and
sockets, and 5% in the monitor thread. Not done, because each is worth under 5% there: decoding entries without a copy
(1.5%), one system call for several TLS records (it was written, but could block `Close` behind a stalled write), and raw
socket calls. Followers already apply only when the leader's next message arrives.
