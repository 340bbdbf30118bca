# A load generator and an audit on several machines

## Problem

One runner audited 280,000 postings/s at most, and one machine received its streams at about 200,000. The target of
500,000 discharges/s is 690,000 postings/s. The checks of one ledger divide by ledger, but those of a cycle span ledgers.

## Options

| Option | Verdict |
|---|---|
| Every runner reads every stream, and checks a share | The network is the limit, and this multiplies it |
| Gateways filter the legs by submission | Each ledger would serve its journal once for each runner, and the audit would trust the filter |
| Compare a sum of hashes of the claimed legs with one of the outcomes | No traffic between runners, but a second form of the checks, which names no cycle |
| Audit afterwards, on one machine | Doubles the length of a run |
| Divide by ledger, and forward each transition and outcome by the hash of its submission ID | Chosen: the same checks, for about 130 bytes a transition |

A runner posts to the ledgers that it audits, so acknowledgements stay local. Each draws the whole day from the seed and
keeps its own ledgers' rows. That is about 0.5 µs a posting on every runner, and once more before the run to sum the opening
balances: 55 to 90 s for five minutes. The runners share one primitive, an exchange of values that follows their earlier messages on
the same connections, which gives the barriers, the common start and the combined report. Outcomes are timed where they
arrive, before they are forwarded. Every test history is also audited in two, three and four parts, and must give an equal report.

Four runners sent and audited 688,000 postings/s on 11 cores, at most 0.75 s behind, with ledger 1 carrying 13%. With its
standard 31%, that ledger's audit takes 5 µs a posting on one goroutine, so about 640,000/s is the estimated limit.

**A wrong fix.** Runners stopped for up to 1.3 s. The first guess, `clear` of a doubled table, was right, but clearing in
chunks changed nothing, which suggested pauses of the machines. A sleeping process saw none, and `gctrace` showed the
collector waiting to stop the world: a loop around `clear` has no preemption point either. With a plain loop, the wait for a
table of 16 million slots fell from 3.6 s to 0.8 ms.

## Runs

`bench tiered` with standard ledger shares, three replicas and a live audit of every event, on virtual machines of 4 or 8
cores (AMD EPYC) with a round trip of 2-3 ms through tunnels. Speeds vary between machines and runs. Every run that reached its
end passed its audit and had no refused cycle. Each row is one run; p99 and max cover all its cycles.

| Size | Machines, without runners |
|---|---|
| 24 | 3 for ledger 1, 12 for the other ledgers, 3 for 4 shards, 2 finders, 4 gateways. 128 cores, or 192 where marked * |
| 10 | 6 for the ledgers and 2 shards, 2 finders, 2 gateways; 80 cores |
| 6 | 3 for the ledgers and 2 shards, 2 finders, 1 gateway; 48 cores |

### During the work

| Commit | Size, runners | Postings/s | Length | Discharges/s | p99; max | Limit |
|---|---|---|---|---|---|---|
| bd616c2 | 24*, 1 | 240,000 | 45 s | 133,600 | 6.4; 9.0 s | The runner's streams, 26 s behind |
| 18489d8 | 24*, 4 | 240,000 | 45 s | 168,200 | 1.25; 1.9 s | |
| 18489d8 | 24*, 4 | 380,000 | 45 s | 271,000 | 1.36; 1.9 s | |
| 18489d8 | 24*, 4 | 520,000 | 40 s | 328,700 | 3.3; 25.9 s | Ledger 1's apply loop at 94%, the finder's planner at 93% |
| 7223576 with the change of 7c76b6e | 24* and 2 gateways, 5 | 480,000 | 40 s | 346,700 | 2.4; 10.3 s | Ledger 1 at 86-90%; searches starved |
| ee41ef6, with a higher limit of open obligations | 24, 4 | 420,000 | 5 min | 304,300 | 13.1; 148 s | Ledger 1 at 101% later in the run; searches starved |
| bc7a839 | 24, 4 | 400,000 | 5 min | 297,700 | 1.95; 4.5 s | Ledger 1 at 78%; stalls, half of them the runners' |
| bc7a839, `--ledger-skew 0.3` | 24, 4 | 690,000 | 30 s | 462,200 | 10.6; 23.6 s | The finder |
| ec89a4e | 24, 4 | 380,000 | 2 min | 281,500 | 1.29; 2.1 s | |

A posting costs ledger 1 more as debts accumulate, so short runs overstate the rate.

### At 860da2b, five minutes each

Up to four clusters ran at once, and their hosts were busy: steal time was 1-28% of a machine's own CPU time, and 82% on one.

| Size | Postings/s | Seed | Discharges/s | p99; max | Note |
|---|---|---|---|---|---|
| 24 | 300,000 | 212 | 222,000 | **1.30**; 2.7 s | |
| 24 | 300,000 | 210 | 222,300 | 1.90; 4.0 s | |
| 24 | 340,000 | 213 | 252,700 | 1.77; 3.7 s | |
| 24 | 340,000 | 214 | 253,200 | 1.91; 3.9 s | |
| 24 | 340,000 | 215 | 253,000 | 2.07; 4.1 s | Ledger 1 was profiled from second 90 |
| 24 | 340,000 | 205 | 252,900 | 2.05; 3.6 s | A gateway on the machine with 82% |
| 24 | 360,000 | 206 | 267,600 | 2.48; 10.1 s | |
| 10 | 240,000 | 209 | 177,800 | **1.47**; 2.8 s | |
| 6 | 130,000 | 208 | 95,500 | **1.29**; 2.0 s | |
| 6 | 160,000 | 211 | 118,000 | 2.15; 3.9 s | |

Five more runs were stopped after 80-160 s, without an audit:

| Size | Postings/s | Seen |
|---|---|---|
| 24 | 400,000 | p99 up to 13.9 s, with full send queues from gateways to runners |
| 24 | 440,000 | p99 about 1.3 s in the sampled seconds, but ledger 1 at 101% and refusing |
| 10 | 360,000 | Ledger 1 saturated |
| 10 | 240,000 | p99 up to 9.4 s; ledger 1's leader lost 38% to steal time. Two machines were replaced for seed 209. |
| 6 | 220,000 | p99 up to 28 s; ledger 1 saturated |

**The target of 500,000/s is missed, and no rate held 1.5 s in three runs.** At 340,000 most seconds have a p99 of 1.3-1.4 s.
The rest are stalls of ledger 1, in which postings wait 0.8 to 2.6 s. They came at nearly the same seconds in three runs on two
clusters (about 145, 171, 236 and 274), so they follow the ledger's size and not the hosts. In profiles of the last two, members
were writing snapshots, and one spent 0.8 s in `bytes.Join`. The cause is not established. Beyond those stalls, ledger 1's
apply loop saturates between 400,000 and 460,000 postings/s, and the finder's planner was 93% busy at 520,000.

### Power loss

Size 24. A machine lost its processes and unsynced writes, refused connections at once, and restarted after 5 or 10 s. Both audits
passed. The cells give the longest cycle; without a fault that is 1.5 s.

| Commit | Postings/s | Ledger 1's leader | A shard's leader | The active finder |
|---|---|---|---|---|
| bc7a839 | 320,000 | 2.5 s, and 3.3 s around its restart | 2.6 s | 3.2 s |
| 860da2b | 272,000 | 2.6 s | 3.1 s | 3.4 s |

So a cycle took up to 1.9 s longer than the slowest one without a fault. A silent loss, with no reset, was not tested.

## With ledgers and finders on several cores

17 machines of 8 cores (3 for ledger 1, 9 for the other ledgers, 3 for 4 shards, 2 finders), 6 or 7 for gateways, and 4 or 5
runners. At 690,000 postings/s ledger 1's apply loop is now 42-52% busy, also after minutes, and the finder's planner 72%.
Four other limits appeared. Each figure is from one run, on machines whose speed varies by a factor of 2.

| Limit | Change | Seen |
|---|---|---|
| One goroutine drew the whole day and sent it: 85% busy | Draw on another | The sender is 20% busy at 580,000/s |
| The gateway decoded and encoded every batch above 4 MiB, which ledger 1's reach near the target | Cut the encoded events | Not measured alone |
| Ledger 1's audit did about 150,000 postings/s, and doubling a table blocked the postings' results for 2.8 s | Decode on other goroutines; tables of 64 unequal parts | With the gateway's change, 290,000/s at best, but 150,000 on a slow machine. `BenchmarkAuditor` showed no gain: decoded events cross cores, which doubled the decoding's CPU time |
| The in-flight limit starts at 52,500, so a step to 690,000/s queues searches. A long queue turned off immediate mutual netting, and so stayed long: a p99 of up to 2.4-6.9 s, for 4 to over 12 s | Only short capacity turns it off | Up to 2.0-2.4 s, for 3 s |

### At b27ac65

| Machines | Postings/s | Seed | Discharges/s | p99; max | Note |
|---|---|---|---|---|---|
| 24 | 690,000 | 9101 | | | Ledger 1's audit fell about 130 s behind; stopped after the traffic, unfinished |
| 24 | 680,000 | 9102 | | | The same, and a p99 of up to 4.1 s while ledger 2's leader lost a core to steal time; stopped at 265 s |
| 24 | 500,000 | 9103 | 371,900 | 1.62; 11.6 s | Steal time of 1.2-2.3 cores on two machines with leaders |
| 23 | 440,000 | 9104 | 327,700 | **1.25**; 1.8 s | |
| 23, 22 | 440,000 | 9105, 9107 | | | A runner's machine was lost after 100 and 160 s. Nearly all sampled seconds had 1.2-1.4 s |
| 10 | 285,000 | 9109 | 212,200 | 3.86; 12.7 s | 50,508 cycles refused as overload |
| 10 | 285,000 | 9110 | 211,300 | 1.55; 2.7 s | At the same time as 9109 |

No rate has three runs within 1.5 s. Runs with figures lasted 5 minutes and passed their audits. Before the four changes, 706a63d reached 344,900/s at 1.46 s in one run.

In one run at 352,000 postings/s, the longest cycle took 1.95 s after a power loss of ledger 1's leader, and 2.05 s after that of
two shards' leaders, against about 1.55 s in its other seconds. The audit passed. The finder's loss was not measured again.

**The target of 500,000/s is still missed.** The cluster holds a p99 of about 1.3 s at 690,000 postings/s for a minute or two, but
ledger 1's audit does not keep up on a typical machine. Its unmatched acknowledgements hold pointers, so a lag slows the runner
further through the collector. Pointer-free records, and dividing that ledger's checks by debtor, are the next steps. Besides, a
p99 of 1.3 s leaves little for hosts that take a core from a leader. Machines with such steal time were replaced between runs.
From 500,000 postings/s on, a few cycles are submitted 8 to 13 s late; the cause is not established.

## At 820,000 postings a second

The runs are in [where-the-time-goes.md](../measurements/where-the-time-goes.md). The runners were the first limit in three of them.

| Limit | Change | Seen |
|---|---|---|
| Ledger 1's checks ran 57-70% of the time, and did 110,000 to 140,000 postings/s. They shared a lock with the goroutine that received results, which held it through the page faults of a growing table | Results are queued, and matched only while an event lacks one, so the tables stay small also during a lag | With the next two, and 7 runners instead of 5 on faster machines: 252,000 postings/s for five minutes, at most 1.8 s behind |
| The first read of each decoded event missed the cache, because another core had written it: 26% of the checks' samples | Load the 32 events of a chunk together | 10% of the samples |
| With a third of its time withheld by the host, the checks ran 52% of the time | Decode 16 groups ahead instead of 6 | Not measured alone |
| Each runner draws the whole day on one goroutine, and only 0.16 s ahead. With 41% withheld for half a minute, one sent its rows 6 s late | Draw 20 s ahead | In the next five minutes at 620,000, with runners that lost 21% and 26%, no row was over 0.33 s late. Not measured alone |

The first three changes together, reverted and not, ran alternately for 15 s on the same machines. The longest lag was 1.6, 1.0 and 3.8 s without them, and 1.2, 0.4 and 0.5 s with them. So most of the first
run's lag of 64 s may have come from its slower machine and from five runners. The hosts' load dominated the rest: 506,000, 582,000 and 536,000 discharges/s without, and 581,000, 594,000 and 358,000 with.
The last of those had a p99 of 10.9 s, although its rows and its audit were on time; its machines' samples were not kept, so the cause is unknown. All six audits passed.

Dividing one ledger's checks between two goroutines, for debts and for accounts, was not needed at this rate. By the profile they would take 47% and 53%.
The opening balances still need one serial pass over the day before it starts: 150 to 217 s for five minutes.

## At 1.1 million postings a second

On [24 machines at 820,000 postings/s](../measurements/speed-of-version-8.md), ledger 1's live audit was 22 s behind after 110 s. From second 90 its runner stopped four times for about a second: its rows were up to 1.7 s late,
and ledger 1 was idle meanwhile. Those seconds set the run's p99. The runner then holds 5 million unmatched acknowledgements in one slice, whose growth is the likely cause; that was not confirmed.
At 1.1 million, the audit had not ended 55 s after the traffic.

So several runners now take `--defer-audit`, as one does. Each records its own ledgers' acknowledgements and its own shards' outcomes. Ledger 1's part reads slowest, and the others would hold every cycle
that awaits one of its legs. So the parts exchange their slowest stream's time every 100 ms, and none reads more than 10 s ahead of it. The checks are unchanged.

Dividing one ledger's checks between two goroutines would allow a live audit at this rate. It was not built.
