# Roles leave an overloaded or starved machine

## Problem

Roles [moved](leader-preference.md) after five seconds of a delay above twice another node's plus 50 ms. A host that withholds half of a machine in short slices adds only 10 to 40 ms to that delay,
while the queues grow by seconds. A starved site did trigger the rule, but too late: `slow-client-site` failed its limit of 2 s for a ledger's gap.

Unless stated, figures are single runs on four cores of a shared machine, with the method of [majority-pace.md](majority-pace.md#results).

## Overload

A holder hands over after two rounds in which its work has waited 100 ms more than twice as long as another node's, and it needs a quarter more time for the same work.

| Option | Verdict |
|---|---|
| Steal time from `/proc/stat` | Not built. It misses slow cores and competing processes, and would move roles that keep up |
| The queue alone | Under a load that no machine can take, each holder would look slow in turn |
| **A replica's queue, and its apply loop's busy share** | Chosen. At 420,000 postings/s a leader's loop was no busier than its followers': 65-93% against 67-100% |
| The planners' busy shares | Only the active finder plans: 51-93% against 35-80% on equal cores |
| The finders' time to decode a byte | Built and removed. With 80% of its core withheld, a finder measured 6.2 ns against the standby's 7.1, because it decodes just after each stall. Without a fault it varied from 4 to 25 |
| **The time since the planner was idle, and 100 ms of hashing on both finders** | Chosen. The probe runs only while the active finder has a backlog |

The backlog is the lesser of a round's mean wait and its last one, so that one stall of 400 ms moves nothing. A hold-down of 30 s would leave a role on the next slow machine,
so a node that is held down still relieves an overloaded holder, after one round for each 10 s of its hold-down. That doubles with each repetition. A role does not return to a
preferred machine that is busier than the holder and over 85% busy.

| Slowed node | Before | After |
|---|---|---|
| Ledger 1's leader, 84% withheld | Moved after 12 s; p99 4,659 ms, worst second 5,051 | Moved after 2 s; 1,527 ms, worst second 1,857 |
| The active finder of `sparse` at 22,000/s, 70% withheld | Not run | Moved two rounds after its backlog began; worst second 1,630 ms |

`TestFinderWithABacklogHandsOverOnlyToAFasterStandby` runs two finders in one process, with given results of the probe.

The first row includes the gain of the majority's pace. On 24 machines at 1.1 million postings/s, ledger 1's leader moved once, to a replica that was 76% busy instead of 97%, and stayed there.

## Starvation

The scenario pauses a site for 189 of each 210 ms. With 4 ledgers its processes run in each interval. With 14 on four cores many miss their turn, and stall for 0.4 to 1.5 s.

| Change, added in this order | Longest gap with 4 ledgers, ms | With 14 |
|---|---|---|
| None | 2,037, and the p99 never recovered | 2,754, 2,662 |
| A leader hands over after three consecutive stalls | | 2,331, 2,469, 2,524, 2,644 |
| After two; it tells the successor to campaign without awaiting its acknowledgement; the finder does the same | 867, 731, 666, 856, 873. Two runs failed on their p99 | |
| The SDK probes the gateway of a stream that never pauses | | 1,807, 2,410 |
| A standby takes the expired lease of a holder that reports starvation | | 3,149, 2,187, 2,779, 2,635: no gain alone |
| **A leader's messages do not renew its lease for 600 ms after a stall of 300 ms** | | **1,471, 1,366, 1,444** |

The wrong guess was that the leader could act for itself. Raft's logs showed that it often stalled again before its message had left. Each of its bursts also reset the followers' timers, and
doubled their timeouts, so one follower's pre-vote met the other's fresh lease for 1.5 s. Now a follower that has timed out campaigns again at once, and the other grants its pre-vote if it has seen a stall too.

## Costs and limits

- Two consecutive stalls of 175 ms cost a healthy machine its roles for 30 s, and one election.
- A gateway needs 4.5 s to report starvation, and its clients up to 3 s to ask. The scenario's p99 is 2.7 to 3.1 s until then.
- A shard's leader first moved by its apply loop only. Its [driver](../bugs/replication/busy-driver.md) was added later.
- Nothing moves the log archive or a gateway. Every commit waits for the archive, until it detaches after 1 s.

## The default sites

With one machine in each of three sites, the first ran every leader and the finder. `cluster init` now lets the first two sites share them, unless the first has several machines or the operator names the preferred sites.

| `scenario three-sites`, 6 ledgers, three runs | Cores of replicas and finders in each site | The first site's share | p99, ms |
|---|---|---|---|
| All in the first site | 0.65, 0.24, 0.18; 0.71, 0.25, 0.20; 0.71, 0.26, 0.21 | 60-61% | 670, 670, 1,406 |
| **Shared by two** | 0.62, 0.58, 0.25; 0.50, 0.47, 0.20; 0.55, 0.50, 0.22 | 43% | 739, 729, 733 |

The runs were not alternated, and the machine's load varied, so only the shares compare. The cost is about 60 ms at a round trip of 20 ms. `lose-site` had gaps of 1,222 and 1,202 ms.
The third site gets no leader, because a shard's leader there raised the p99 by 480 ms. The scenarios themselves keep every leader in site 1, so a patched build gave the second row.
