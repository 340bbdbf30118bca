# A ledger's workers on a full machine

## Problem

On one machine, ledger 1's apply loop took 6.8 us for a posting at every rate, although [workers](ledger-partitions.md) had more than halved it in a replay. Nobody knew whether they started too late or waited for a core.

## Method

A temporary patch timed `tasks.Pool.Await` and the workers, and read the process's CPU time and its threads' `schedstat`. `cervane bench tiered --set shard_count=3 --defer-audit` ran on 32 cores. Each figure is a
percentage of one core over 5 s, and each range covers the three replicas of one run.

| 400,000 postings/s, a quiet host | In `Apply` | Of that: runs tasks; polls; sleeps | Workers run tasks | CPU of the process | Cluster, us a posting |
|---|---|---|---|---|---|
| No workers | 84-97 | | | 99-145 | 61.2 |
| The default | 89-95 | 24-32; 1-2; 4-8 | 77-92 | 119-178 | 63.8 |
| Always workers | 91-96 | 23-37; 1-2; 4-6 | 83-86 | 121-154 | 65.6 |

| 380,000 postings/s; the host withheld 2 to 8 cores | In `Apply` | Workers are alive | CPU of the process | Its threads wait for a core |
|---|---|---|---|---|
| No workers; the host withheld most in this run | 59-66 | | 65-91 | 68-108 |
| Three workers | 77-90 | 62-82 | 103-146 | 168-228 |
| The same, with an empty goroutine that moves a new worker out of `runnext` | 76-87 | 55-95 | 75-148 | 166-256 |
| That, and polling for the whole entry: one worker | 87-90 | 80-86 | 102-137 | 200-248 |
| Two | 81-87 | 153-165 | 120-146 | 268-321 |
| Three | 90-94 | 221-248 | 144-190 | 327-415 |

## Cause

- **The owner seldom sleeps.** That was the guess, and it is 4 to 8 points of 90. Its own part is 57, and for 30 it runs tasks that no worker has taken.
- **The workers wait for a core.** Even when they never sleep, the process gets 1.0 to 1.9 cores, and its threads wait 2 to 4 times as long as one core runs. A sixth of the cores are idle on average, but the load comes in bursts,
  and this machine's kernel (`sched_vcpu_pack=15`) appears to prefer a running core to a halted one. Without workers, too, the process's threads wait about as long as they run when the host is busy.
- **Workers nearly double the work.** With idle cores, on separate machines, three replicas spent 16 s in the loop and 29.5 s in workers during 24 s, where the cost of the ledgers without workers predicts about 25 s.
  There the loop does fall from 5.7 to 2.7 us a posting, and only 9% of it is in `Await`.

So on one machine the loop is no separate limit. It fills at the rate at which the machine does, and only less CPU time elsewhere shortens it.

## Changes

| Change | Gain alone | Verdict |
|---|---|---|
| Prefetch the buckets of the journal's term indexes in groups of 64, and allocate 256 bytes instead of 4 KiB for a run of claims | `BenchmarkMarket/serial` with 2 million debts, old and new at once on one core: 10.04, 11.38 and 10.34 us of CPU time against 9.70, 11.53 and 9.71. The two were not timed apart | Kept |
| `sched_yield` while a ledger's worker or a finder's polls, because the awaited thread may be queued on the same core | The finders' CPU time for a settled cycle at 390,000 postings/s, alternately: 24.2, 20.2 and 20.0 us against 20.0, 16.6 and 17.9 | Kept |
| Time workers against serial execution each second, and pause them unless they save 15% | None. On a contended machine more threads win a larger share of the cores, so the trials seldom failed: workers still ran in 87 to 99% of the loop's time | Reverted; commit 3845411c has it |
| Workers that poll for the whole entry, or that start sooner | None; see the second table | Not kept |

Both kept changes together, in clusters that ran at the same time as the old code: 81.4 and 82.6 us a posting against 70.8 and 75.9 on five overloaded cores, with a lower p99. On 32 cores that five clusters and the host overloaded,
they took 136.3, 129.3 and 137.7 us against 138.5, 123.3 and 133.9, with a p99 that was 1.4 to 2.2 times as high. The old code started first in all three of those runs.
So a yield might lose the core to a busy neighbour. `cervane bench competing-load --rate 40000 --duration 24s --set replica_count=1` does not show that: alternately on five shared cores, its p99 was
1,172, 1,346 and 1,216 ms before, and 1,182, 1,213 and 1,161 ms after.

Thread priorities and affinity were not tried. An unprivileged process can only lower its priority, which would favour other programs over the cluster, and a node does not know which cores its neighbours use.
