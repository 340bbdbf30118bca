# A shard's takeover under load

## Problem

After a shard's leader lost power at 145,000 discharges/s, cycles were 3 to 11 s late; the target is 2 s. `bench failover` only
killed leaders, which followers notice at once, so `bench takeover` also pauses one. A trace of the new leader at 54,000 cycles/s,
on a shared machine, showed where a longest latency of 3.4 s came from (1.3 s without a fault):

| Step | Time | Cause |
|---|---|---|
| Election | 0.7 s | The leader closes no connection. |
| Building the driver | 0.14-0.29 s | Under the state lock, on the one thread that a follower's load had earned. |
| Until the first call | 0.33-0.37 s | The driver first took 30,000 new cycles, which had waited for a leader. |
| Draining | 2 s | 230,000 Reserves went out at once. Claims of older cycles queued behind them, ledger 1 refused new work, and each refused call went to the end of the driver's queue. |

A ledger that refuses new work refuses postings too, and the SDK's backoff then stretches them. That is the likely cause of the
11 s, which no run on one machine has repeated.

## Changes

- A replica that becomes the leader takes all its threads at once. The scaler needed two samples of 250 ms. Ledgers do the same.
- The driver is built outside the state lock, while the clients connect, and sends the inherited cycles' calls first.
- A ledger has at most 16,384 unanswered Reserves from a shard, and 200 more for each millisecond of commit delay. It was 65,536.
- Failed calls are repeated before newer ones.

They were measured only together, and against a commit 13 minutes older that also had slower ledgers and a slower finder.
`bench takeover --duration 24s --rate 160000 --set shard_count=2` (85,000 cycles/s), three alternating runs on an idle 32-core machine:

| Longest latency, ms | No fault | Killed | Paused |
|---|---|---|---|
| Before (037dd4f) | 1,507, 1,297, 1,236 | 1,872, 1,957, 1,783 | 2,811, 2,792, 2,546 |
| After (2d89a34) | 1,361, 1,372, 1,383 | 1,793, 1,815, 1,807 | 2,480, 2,464, 2,433 |

So a pause now adds 1.1 s, most of it the election. No takeover helps a cluster without spare CPU: at a load average of 55, with a
p99 of 2.3 s before the fault, the new code took 9 and 15 s.

## The answers that the old leader took with it

A kill, with an election of 50 ms, still added 0.4 s. A trace showed the driver running 20 ms after the election. The rest was
its repeated commands: a duplicate waits the ledger's whole commit delay, up to 250 ms, and a revealed cycle waited for two.

| Option | Verdict |
|---|---|
| Send an inherited cycle's reveal to all its ledgers | Not built. It weakens S3, and saves only the faster ledger's round |
| A follower starts a driver before it is elected | Not built. Each false suspicion would double a slow cluster's load |
| The existing query by submission ID | Not built. It costs a ledger more than a command, and reads history for a claimed swap |
| **A query by hashlock, answered with notices, beside the repeated commands** | Chosen. It reads only memory, the driver already accepts notices in any order, and a lost answer costs nothing |

One read is not enough after a kill, because the old commands are still waiting out their delay. So it is repeated every 70 ms, on
the ledgers whose delay exceeds the time that has passed. In virtual time, with delays of 400 ms, a takeover cost up to 830 ms and
now costs at most 200. Alone, in one run each of `bench takeover --rate 35000 --duration 24s`, the longest latency fell from 1,690
to 1,514 ms after a kill and from 1,960 to 1,666 ms after a pause (1,318 and 1,379 without a fault).
[silent-leader.md](silent-leader.md) has three runs of both changes.

## Page faults

At 120,000 postings/s a pause still gave 2,182 and 2,281 ms. Building the driver took 46 to 212 ms, and a profile showed why: the first
write to each slot, and the regrowth of the buffers of changes. A follower now keeps that memory mapped for twice its cycles in flight,
at most 70 MiB. Alternating runs of `bench takeover --duration 24s --defer-audit`, at a load average of 70 to 90:

| | Build, ms | Longest latency: no fault | Killed | Paused |
|---|---|---|---|---|
| With it | 35, 47 | 1,749 | 1,953 | 2,185 |
| Without | 89, 61 | 1,500 | 2,030 | 3,195 |
| With it | 37, 33 | 1,423 | 1,647 | 1,815 |

The latencies mostly follow the machine's other load. An idle machine gave 1,476, 1,885 and 2,572 ms before any of these changes.

## CPU for each cycle

| Change alone | Gain |
|---|---|
| Encoding a command when it is queued, not when it is sent | Wrong guess: a quarter of the driver. `BenchmarkLeader` went from 4.3 to 5.5 us, because the answer that causes a command had not loaded what it contains (and that run also met the new window). |
| The same, with the fields of most answers in one cache line, and the rest loaded only for a step's last answer | 4.1, 3.9, 4.0 us from 4.0, 4.4, 4.1. The misses moved to the stores into 28 open calls. |
| Loading all five lines of a record in `Apply` | Worse by 0.1 us. Reverted. |
| Loading the index's buckets 32 at a time | Within the noise of the benchmark. |
| A driver window of 2 to 10 ms, by the cycles in flight | Shard 0.80 cores from 0.85, ledgers 3.17 from 3.22, at an equal p99; one side-by-side run at 29,000 cycles/s. |
| A gateway's waiters in a chained table with prefetching, not a map | About 0.4 us from 0.9, by profile. |

Not built: one command that locks and claims a cycle on a single ledger. Such a cycle already has no relay and one Claim. The
shard would save one item of a decision batch, and the ledger one look-up, but not the legs' events, which are most of its cost.
It would also send a secret before the decision (S2).
