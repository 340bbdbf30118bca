# An hour at the peak, an idle cluster and half an hour of scarce cash

Short runs cannot show growth. Each run here had a whole local cluster on its own virtual machine, whose host had other tenants.
Memory is the sum of the nodes' resident sizes, of which 1.4 GiB counts the one executable 48 times.

## `bench tiered-peak`, one hour, 8 cores, 39c3041

Default settings; every audit passed, and no cycle was refused. About 1,660 cycles/s settled.

| Seed | Cores | p99; max, ms | GiB at minutes 6, 30, 60 | Mean steal time, cores |
|---|---|---|---|---|
| 7100 | 2.35 | 1,043; 1,217 | 4.1, 5.2, 6.3 | 0.2 |
| 7101 | 2.63 | **1,105**; 1,633 | 4.1, 5.3, 6.3 | 0.8 |
| 7102 | 3.04 | 1,047; 1,273 | 4.1, 5.3, 6.2 | 0.3 |

The second run's host withheld 2.7 to 4.0 cores for eight minutes. In those, the median of the seconds' p99 was 1,082 to 1,206 ms, and in its other
minutes 1,036 to 1,059. The margin is only a few milliseconds, because [batch windows](../decisions/batch-windows.md) spend 40 ms on saving CPU.

**Memory is not flat.** The traffic leaves 2.75 million debts open in the hour. In the second half it grew by 1.0 GiB, which is about 250 bytes for each new
open debt on each of three replicas, finders and the collector's headroom included. A heap profile at minute 22 was led by the tables of open debts.
History took 745 bytes for each posting on three replicas.

## `bench idle`, 10 minutes, 2 cores

| Commit | Cores | MiB gained from minute 1 to 10 | From minute 7 to 10 |
|---|---|---|---|
| 39c3041 | 0.54, 0.63, 0.57 | 380, 410, 363 | 141, 166, 104 |
| 5d347a5 with the change below | 0.55, 0.63, 0.55 | 254, 242, 205 | 35, 32, 27 |
| f22cf3f, which has it | 0.60, 0.70, 0.68 | 236, 219, 231 | 30, 49, 41 |

The kernel's `khugepaged` had collapsed 210 to 236 ranges in each of the first runs: it fills memory that the runtime has released, until each process is
back at its peak size. Now a heap whose target is at most 64 MiB asks for huge pages only up to that target. The runtime allocates from the lowest
address, so the pages in use keep them. Dropping huge pages for small heaps was not tried, because they [save about 8%](cluster-throughput.md) at the peak.
The change's cost under load was not measured alone.

The guess that this was all of the growth was wrong. In one pair of 30-minute runs the old version reached 2,965 MiB and the new one 2,838, and both
still gained 6 MiB a minute after minute 12. The next section explains that rest.

**0.5 cores is missed on these machines.** The profile is flat, and a third of it is system calls. The last row ran while 38 other machines were busy, and
an idle cluster's use rose by 0.1 to 0.2 cores when they started. Without the benchmark, which asks each node for its status every second and adds 40,000 members,
`cluster up` used 0.41 to 0.60 cores in each of its minutes 2 to 20, and 0.48 on average.

## What grows in an idle cluster

All figures in this section and the next are from a shared 32-core machine with a load average of 50 to 85. A standard cluster of 41209a2 gained 217 MiB of
anonymous memory between minutes 2 and 27. Heap profiles of all 48 nodes show no leak, and the counts of goroutines and threads did not grow.

| Part | MiB gained | Bound |
|---|---|---|
| The log's write buffer, which also holds the zeros that extend a new segment | 47 | `maxGrowthBytes`: 1 MiB for each replica, reached by then |
| The log's index | 30 | The entries of two snapshot intervals. An interval is 3 hours for a ledger with a small state, and grows with a state above 16 MiB |
| HTTP/2 header tables, and gRPC's pooled buffers | 12 | 4 KiB of headers for each direction of a connection; collections empty the pools |
| The collector's headroom and unreleased pages | about 60 | Proportional to the live heap |
| Outside the runtime's accounts; it rose and fell with the huge pages in use | about 65 | Huge pages are requested only up to the heap's target |

Only the index grows for hours. It had 56 bytes with pointers for each entry, which the collector's target doubles. It now has 16 without pointers: terms and
segments are stored as runs, and cached entries in a map. By calculation, 45 replicas gain 0.3 MiB a minute, until a snapshot releases it.
More frequent snapshots were not tried, because a member that is down for longer than two intervals needs a copy of the whole history.

To see hours in minutes, a build with the idle entries, heartbeats and most polls 20 to 50 times as frequent ran 12 nodes with two ledgers.

| Index | Minutes | Snapshots of one ledger replica; of one shard replica | Anonymous MiB at minute 2 | Afterwards |
|---|---|---|---|---|
| Old | 25 | 4; 6 | 322 | 333 to 383 |
| New | 12 | 2; 3 | 306 | 302 to 317 |

In both runs the log's index was the only part of a heap that gained over 0.2 MiB after minute 2. An idle replica writes no history. Its log takes
about 80 bytes for each empty entry, and compacted segments are reused: the shard's replica, which had reached its third segment, had two files of 16 MiB.

**The first half hour is still not flat.** A standard cluster with the new index went from 1,363 MiB at minute 1 to 1,442 at minute 12, mostly through the write buffer
and huge pages. No standard cluster has run for longer than 30 minutes.

## Wake-ups of an idle cluster

A trace of system calls showed that the work is small and the wake-ups are not: the scheduler and the runtime's monitor thread take a third of the CPU time,
and the monitor wakes with each message and timer. Periodic timers now expire at multiples of their period on the wall clock. The deadlines of ticks, idle
entries, questions and polls only move back. Each row is one sample of 12 or 15 s beside an unchanged cluster, which used 0.69 to 0.70 cores.

| Variant | Cores |
|---|---|
| Only the timers of thread tuning and of reloading aligned | 0.68 |
| Also ticks, idle entries, questions and a follower's election timer | 0.62 |
| **Also the gateway's polls, and no repeated question** (a member asked again after 50 ms, because the answer was not there yet) | 0.60 |
| The bold row with idle entries on multiples of 200 ms instead of 100. Rejected: it can add an entry 60 ms after a command | 0.59 |
| The bold row with the time of applying aligned instead of that of proposing. Subscribers gain what followers lose | 0.61 |

| Side by side | Before | After |
|---|---|---|
| Idle, three samples of 30 s, cores | 0.79, 0.73, 0.73 | 0.65, 0.64, 0.63 |
| Context switches a second | 8,110, 7,755, 7,850 | 6,850, 6,687, 6,831 |
| An idle leader is paused: mean and maximum time to its successor in 14 groups, ms | 401, 593 | 389, 502 |
| `tiered-peak` for 25 s, two seeds: us of CPU for each posting | 1,066, 1,008 | 1,028, 966 |
| Its p99, ms | 1,052, 1,048 | 1,054, 1,044 |

The gain is 12 to 18%, and **0.5 cores is still missed on this loaded machine**. What remains is mostly messages that a time bound requires: 5 idle entries and 3
read barriers a second in each ledger, 182 polls of watchers, 20 lease entries, and keepalive pings. Raw socket calls would leave the monitor thread asleep. They
were not tried, because that thread also preempts, so a long query on a node with one thread could delay Raft until the next timer.

## `bench scarce`, funded at 2-5%, 30,000 postings/s, 8 cores

Retentions were 5 minutes. Three replicas, two finders and the audit grew by 1 GiB a minute, and were stopped after 9 minutes. These runs have one replica and one finder.

| Minute | 2 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Finder's cores, 39c3041, seed 7107 | 0.74 | 1.82 | 2.66 | 3.01 | 2.99 | 3.26 | 3.82 |
| Its MiB | 576 | 725 | 900 | 1,004 | 1,067 | 1,101 | 1,137 |
| Finder's cores, f22cf3f, seed 7108, stopped without an audit | 0.77 | 1.78 | 2.73 | 3.18 | 3.32 | 3.40 | |

**The cost of a posting is not flat**, although that of the ledgers and the shard is. At minute 9 of the run with three replicas, sweeps were 88% of the active finder's
time, and the standby stayed at 0.17 cores. The complete run passed its audit, with 20,194 discharges/s and 17.8 million debts open at the end. From the
funding event, its p99 was 4.2 s against a target of 2 s, and its maximum 1,427 s, which is unexplained.
