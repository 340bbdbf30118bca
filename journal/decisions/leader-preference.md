# Where leaders run

## Problem

With round trips of 20, 70 and 80 ms, the p99 from posting to SETTLED was 1.14 s with every leader in the near site, and 1.62 s with
the shard's leader in the far one. Leaders stayed on a machine that ran for 5% of the time, at a p50 of 2.8 s. The loss of a site stopped
a ledger for 1.7 to 2.5 s.

Unless stated, figures are from `cervane scenario` with 4 ledgers at 200 cycles/s, one run each, on four cores of a shared machine.

## The rule

Each replica already asked its peers a question every second. The answer now carries the site's rank, the number of peers that it reaches, and a delay: the
lateness of its timer, plus a quorum's round trip beyond the shortest one seen, plus its last log write. The leader transfers after five rounds.

| Option | Verdict |
|---|---|
| Priorities in the election timeout only | Nothing returns after a failover, and nothing leaves a slow machine |
| The leader's commit latency | Followers have no such figure. A busy leader always looks worse than an idle follower |
| The quorum's round trip itself | A distant site that the operator prefers would count as slow |
| **The excess over the shortest round trip, measured alike on every replica** | Chosen. One cut link does not change it, because a quorum still answers |
| Transfers on one machine | Off. Under overload each leader would look slow in turn |
| A hold-down of 10 s that doubles | With 40% of the messages stalled, a simulated leadership went back and forth twice in 90 s: most rounds of an idle follower are fast |
| **The same, restarted by each slow round, and 30 s after slowness** | Chosen. One move in those 90 s |

The finder uses the same rule. Its first delay was the mean duration of its lease polls. A slow shard raises that on every finder, and a
standby in another site has 80 ms anyway, so in `slow-site-cpu` the leaders left after 6 s and the finder after 14 s. That failed the
scenario with a p99 of 2,267 ms. With its timers' lateness and half of the variation of its polls it left after 12 s, and with that lateness counted twice after 9 s.

The guess that this would pass the scenario was wrong: the p99 stayed at 2.0 to 2.3 s, because a third of the clients stay on the starved site's gateway. With
every client on another gateway it is 0.82 s, and the scenario now runs so. `slow-client-site` keeps the original workload, and fails: nothing moves clients off a gateway that is slow but answers.
In one run on busy cores, a ledger also settled nothing for 2.2 s before its leader moved.

The SDK has since learnt to leave a starved gateway, and the scenario's p99 recovers. It still fails its limit of 2 s for a ledger's gap: 2.06 s on an idle machine at 02f7a50f (seed 558800), and 2.9 and 3.5 s on a busy one.

A transfer after three rounds instead of five, if the delay exceeds the other's double by 100 ms, was tried and not kept. At 2,000 cycles/s on four cores of an overloaded machine, alternating runs had
gaps of 2.9, 2.2 and 2.3 s with it, and 2.2, 2.5 and 5.4 s without. With it, each gap ended 2 to 4 s after the fault's start, so no transfer that needs a few rounds prevents it.

[overloaded-roles.md](overloaded-roles.md) has the later rules, with which the scenario passes.

## The gap after a site's loss

| Cause | Change |
|---|---|
| Campaigns were 20 ms apart, and a pre-vote between the surviving sites takes 80 ms, so both can pass and split the votes | Preferred sites go first, and each member that goes first is given one round trip |
| After a fault, members have different silence timeouts, which cancel that stagger. Two of five groups then took three terms, and the gap was 1,918 ms | A pre-candidate ignores a pre-vote that has crossed its own, if the sender ranks later and has no longer log. Offsets of up to 30 ms split the votes before, and none does now |
| The standby finder waited for seven answers of the new leader: 910 ms after the election | It probes the holder during the failover. 250 ms in two runs, and 700 to 750 ms in two that shared their cores with tests |
| The site's return caused a second failover, in four of four runs without commit delays | See below. The return now adds no gap |

The guess for the last was the shared disk, and then a stale `MsgTimeoutNow`. Timing each batch of peer messages showed 114 to 140
heartbeat responses in one batch, which held the leader's lock for 640 to 910 ms. Raft answers each response of a follower that it
is probing by reading and sending 1 MiB of log. The leader now passes on one such response in 50 ms. With commit delays the log has
fewer entries, which had hidden this.

What remains are the log archive's lease of 1 s when its site is lost, and the 1.35 to 1.95 s in which a client leaves a silent gateway.
The first `lose-site` included the latter, since each ledger's postings use one client, and had gaps of 1.1 to 1.6 s. It is now `lose-client-site`.

## Results

The standard profile at 2,000 cycles/s, three runs with new seeds on an idle 32-core machine, with three scenarios side by side. Every audit passed.
Release 0.4.0 has no such scenarios. Its figures above are from network namespaces, so they are no like-for-like baseline, and the lower latency also includes other changes.

| Scenario | p99, ms | Longest gap, ms |
|---|---|---|
| `three-sites` | 670, 668, 667 | 160, 160, 80 |
| The same without commit delays | 251, 231, 234 | 75, 85, 85 |
| `cut-link` | 1,354, 1,356, 1,348 | 730, 740, 760 |
| `cut-link-one-way` | 1,419, 1,384, 1,354 | 742, 760, 747 |
| `flap-link` | 1,580, 1,558, 1,568 | 771, 772, 772 |
| `lose-site` | 2,531, 2,561, 2,425 | 1,240, 1,233, 1,199 |
| The same with five replicas | 2,651, 2,463, 2,643 | 1,242, 1,213, 1,304 |
| `lose-client-site` | 2,721, 2,605, 2,733 | 1,636, 1,580, 1,492 |

## Within a site

On [24 machines](../measurements/where-the-time-goes.md), the first elections of five runs divided six shards' leaders among three machines as 4-2-0, 3-2-1, 3-2-1, 5-1-0 and 5-1-0. With four, a machine that was also slower was 76% busy beside 23% and 35%.

| Option | Verdict |
|---|---|
| The order of campaigns, which a hash of the group's name rotates | It exists, and was the first guess. It decides no first election, because replicas start at different times. Shards 1 to 5 also hash to the same member |
| Transfer by measured load | Not built. A leader is always busier than its followers, so it needs the load of whole machines, and can oscillate |
| **A preferred replica for each group, computed from the cluster file** | Chosen. It is the lowest bit of the site's rank, so the transfer, its five rounds and its hold-down are the existing ones |

The cost is one transfer for about two groups in three, five seconds after a start, and one when a failed machine has returned. Ledgers count alike, although ledger 1 is 14 times as busy as ledger 14:
`cluster init --node-hosts` gives it machines of its own.

At 820,000 postings/s, the shards' machines were then 22-30% busy and the drivers 12-18%, and the p99 from submission to SETTLED fell from 1,903 to 670 ms. That is not the gain alone: the shards also
had six machines instead of three, and not the slow one.
