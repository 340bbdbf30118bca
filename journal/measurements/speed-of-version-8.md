# The speed of version 8

## The first table, at d06a99d2

One run of `cervane bench tiered --rate 420000 --skew 0.95 --duration 150s --set shard_count=2 --defer-audit --seed 20101` on a virtual machine with 32 cores: 63 million postings, 46 million discharges, and a passing audit.
Compilers shared the machine from second 115, so the shares of time end at second 112, and the late latencies overstate the trend. Shares are from `/proc/stat`, and the busy share is divided by 6 s of every node's CPU profile.

| Question | Measured |
|---|---|
| Time | 155 s until the last cycle, of which the schedule is 150 s; the deferred audit took 107 s more |
| The limit | **20 s by CPU,** at [10.4 us for a posting](where-the-time-goes.md) on 32 cores. **130-160 s by disk** for the 65 GB that were written, at the [400-500 MB/s](../decisions/disk-bandwidth.md) that it sustains |
| A posting's result: p50; p99 | 210; 3,763 ms |
| From the last posting to the cycle's submission | 447; 5,595 ms, of which the netting window is 350 ms |
| From the submission to SETTLED | 462; 1,814 ms, against two commit delays: 286; 500 ms |
| The whole cycle | 914; 6,415 ms. Until second 60, the worst second's p99 was 1,482 ms |
| The machine's time | Computing 67%, sending 2.3%, disk 1.8% and 3.8% of waiting for it, withheld by the host 3.3%, idle 21.5% |
| CPU time for a posting | 50 us: ledgers 32, shards 8.7, finders 6.1, the gateway 2.8, the archive 0.9. The load generator took 4.7 more |
| The serial stages | Ledger 1's apply loop 67-87%, the planner 51-76%, the archive's log 52-90% |
| Why the slowest were slow | **Waiting for the disk.** In seconds 61-71 and 92-102, 3 to 4 cores waited for I/O, the archive's log was 78-90% busy, and a second's p99 reached 1.7 and 3.3 s. **More work** in seconds 72-82, when several groups and the archive wrote snapshots at once |

In `sparse` (80 s, beside compilers, stopped before its audit) the planner was full, and the p99 had reached 11 s by the end of the traffic.

So one machine is near three limits at once: the disk's bandwidth at 1,030 bytes for a posting, the CPU time, and two serial stages. Connections are only 3% of the nodes' CPU time at this rate.

## One machine, at 50632d46

A virtual machine with 32 cores ran nothing else. Every command has `--set shard_count=2 --defer-audit`. Such machines differ by about 20%, so only the runs of one table compare.

`bench tiered --rate 420000 --skew 0.95 --duration 200s` ran alternately with 9c80b0ab. Five of the six runs were stopped before their audits, and so have only each second's p99.

| Seed | Commit | The median second's p99 in each third, s | Worst second, s | Seconds above 1.5 s | us a posting, in periods of 20 s |
|---|---|---|---|---|---|
| 20601 | 9c80b0ab | 9.1, 17.2, 24.0 | 40.8 | 228 of 230 | 60-70 |
| | New | 1.30, 1.30, 1.32 | 4.7 | 31 of 201 | 50-54 |
| 20602 | 9c80b0ab | 1.59, 1.38, 1.78 | 10.8 | 113 of 209 | 54-61 |
| | New | 1.34, 1.29, 1.29 | 2.3 | 14 of 201 | 48-54 |
| 20603 | 9c80b0ab | 1.49, 1.67, 4.73 | 9.2 | 123 of 204 | 53-60 |
| | New | 1.27, 1.27, 1.29 | 1.7 | 4 of 201 | 50-53 |

The median second has no trend any more, but each new run had its worst second in the last third. Memory still grows with the open debts, from 21 to 35 GiB.
The first old run was also the first on a fresh machine, and its host withheld more.

These single runs passed their audits. The first is that of seed 20602 above.

| | `tiered --rate 420000`, 200 s | `tiered --rate 540000`, 90 s | `sparse`, 150 s |
|---|---|---|---|
| Target | p99 <= 1.5 s. **Missed** | 400,000/s at 1.5 s. **Missed** | Sustained at 1.5 s. **Missed** |
| Discharges/s in the steady state | 312,200 | 390,500 | 95,000 |
| The whole cycle: p50; p99; max, ms | 837; **1,691**; 3,007 | 1,219; **2,693**; 23,559 | 999; **1,555**; 2,099 |
| A posting's result: p50; p99 | 179; 404 | 209; 1,014 | 177; 285 |
| From the last posting to the submission | 424; 854 | 528; 1,645 | 439; 814 |
| From the submission to SETTLED | 416; 1,006 | 688; 1,457 | 557; 915 |
| Time until the last cycle; the audit | 201; 136 s | 95; 83 s | 151; 99 s |
| The limit by CPU; by disk, for the bytes written | 27; 150-190 s | 16; 85-107 s | Not counted; 105-130 s |
| Cores that were busy; that waited for the disk | 21-23.5; 0.7-3.3 | 25-27; 0.3-1.7 | 25; 1.3-2.0 at the end |
| us a posting; bytes written for it | 50; 900 | 48; 880 | 247 at the end; 3,500 |
| Ledger 1's loop; the planner | 70-76%; up to 65% | 89-95%; 87-100% | 78%; 92% at the end |
| Why the slowest were slow | The periods with a second above 2 s had snapshots, and 2 to 3.3 cores waiting for the disk | Every process waited for a core. The maximum arose before submission, probably in [the busiest pair](../decisions/pair-window.md) | The planner. The median second's p99 rose from 1.03 to 1.34 s, so a longer run may fall behind |

### The lighter cases

`tiered-peak`, `scarce`, `x10`, `bursts`, `trades` and `failover` ran alternately with 9c80b0ab, with seeds 20701 to 20703, and passed their audits. [The manual](../../docs/performance.md#results) has the figures.
No p99 rose by more than 1%, and the cleared value differs by at most 0.03 points. `trades` takes 1.2 to 1.6 cores more, probably for the [confirmation of each trade's payment](../bugs/moves/trade-settled-before-second-leg.md).
`members` ran once on each commit, and a timeout of 200 s ended both runs early, so it is not shown to be unchanged. Its streams had caught up 7.4 s after the gateway's kill, against 6.2 s.

### A higher priority for the serial stages

At 540,000 postings/s, the threads of each sampled process waited for a core 1.3 to 1.7 times as long as they ran, although 4 of 32 cores were idle on average. So the work comes in bursts.
An external script gave ledgers 1 and 2 and the finders a nice value of -10, in three alternating pairs of 38 s without an audit. That halved their waits, and ledger 1's loop fell from 95% to 80%.
But the shards' drivers rose to 80-93%, and the worst seconds were 3.5, 3.0 and 2.3 s against 8.2, 4.2 and 2.1. It steadies an overload, and does not reach the target. It needs privileges, and was not built.

## One machine, at 93b54eaf

Another idle virtual machine with 32 cores ran 9c80b0ab and 93b54eaf alternately, with seeds 40201 to 40203. `tiered`, `sparse` and `failover` had `--set shard_count=2 --defer-audit`. Every audit that finished passed.

`bench tiered --rate 420000 --skew 0.95 --duration 120s` was stopped before its audit, except in the new run of seed 40202. "Withheld" is the CPU time that the host took during all cases of that seed and commit.

| Seed | Commit | The median second's p99 in each third, s | Worst second, s | Seconds above 1.5 s | us a posting, in periods of 10 s | Withheld; in the time of |
|---|---|---|---|---|---|---|
| 40201 | 9c80b0ab | 8.24, 16.2, 22.4 | 30.6 | 142 of 144 | 64-75 | 147 s, up to 2.2 cores; 374 s |
| | New | 1.32, 1.33, 1.38 | 1.7 | 16 of 121 | 53-59 | 28 s; 565 s |
| 40202 | 9c80b0ab | 1.87, 2.49, 3.30 | 18.8 | 116 of 126 | 58-62 | 17 s; 379 s |
| | New | 1.30, **3.69**, 1.53 | 5.2 | 56 of 122 | 50-58 | 12 s; 688 s |
| 40203 | 9c80b0ab | 1.43, 1.53, 1.82 | 3.3 | 71 of 121 | 57-61 | 2 s; 149 s |
| | New | 1.29, 1.30, 1.29 | 1.7 | 6 of 121 | 51-56 | 2 s; 332 s |

These single runs of the new code were audited. Each misses its target, and has a worse p99 than [at 50632d46](#one-machine-at-50632d46).

| | `tiered --rate 420000`, 120 s, seed 40202 | `tiered --rate 540000 --skew 0.95`, 90 s, 40203 | `sparse`, 150 s, 40202 |
|---|---|---|---|
| Discharges/s in the steady state | 318,000 | 388,600 | 91,200 |
| The whole cycle: p50; p99; max, ms | 983; **4,259**; 6,100 | 1,364; **3,795**; 5,116 | 1,758; **9,335**; 11,519 |
| A posting's result: p50; p99 | 211; 2,271 | 230; 2,223 | 212; 5,403 |
| From the last posting to the submission | 458; 3,457 | 605; 2,907 | 789; 8,599 |
| From the submission to SETTLED | 513; 2,063 | 717; 1,522 | 638; 3,295 |
| The median second's p99 in each third, s | 1.30, 3.69, 1.53 | 1.95, 3.13, 3.30 | 1.04, 1.80, 7.70 |
| us a posting; MB/s written; GiB at the end | 50-58; 364; 32 | 47-51; 445; 33 | 245-283 at the end; 346; 30 |

The cause is not established. The host withheld at most 0.1 cores, and a posting's CPU time is close to that at 50632d46. Postings waited, which would fit a slower disk, but the wait for I/O was not recorded.
The two commits did not run alternately here, so `sparse` was [compared afterwards](#sparse-against-10f56ee4).

The lighter cases ran with the first two seeds; the time ran out before the third, and before `idle` and `peak`. A cell has one value for each seed, and latencies are in ms.

| `cervane bench` | 9c80b0ab | New |
|---|---|---|
| `tiered-peak --duration 20s` | p50 377, 382; p99 566, 568; 2.7, 2.5 cores | p50 378, 382; p99 566, 569; 2.4, 2.5 cores |
| `trades --duration 15s`, to the payment | p50 555, 555; p99 792, 785; 5.6, 5.3 cores | p50 559, 560; p99 797, 798; **7.1, 7.8 cores** |
| `scarce --duration 12s`, from funding | p50 802; p99 1,961; 4.8 cores. A timeout of 60 s ended the second run | p50 809, 809; p99 1,980, 1,958; 4.6, 4.7 cores |
| `x10 --duration 14s` | p50 733, 734; p99 978, 980; 6.9, 7.1 cores | p50 733, 731; p99 972, 970; 7.1, 6.7 cores |
| `bursts --duration 20s` | p50 762, 759; p99 1,122, 1,122; 5.4, 5.7 cores | p50 769, 764; p99 1,122, 1,117; 5.5, 5.1 cores |
| `failover --rate 240000 --duration 24s` | p50 773, 771; p99 1,239, 1,231; 16.8, 16.4 cores | p50 795, 781; p99 1,262, 1,238; 15.6, 15.1 cores |
| Its longest cycle: without a fault; after the kill of a ledger's leader; a shard's; the finder | 1,326, 1,322; 1,423, 1,370; 1,518, 1,437; 1,801, 1,767 | 1,334, 1,344; 1,468, 1,361; 1,501, 1,569; 1,856, 1,790 |

`members --duration 80s --seed 40201` ran on the new code only. [The manual](../../docs/performance.md#connected-members) has its figures.

### `sparse` against 10f56ee4

A third idle machine ran `bench sparse --duration 120s --set shard_count=2 --defer-audit` alternately, with seeds 40301 to 40303, and stopped before each audit. 10f56ee4 is the last build of the work on speed.

| | 10f56ee4 | 93b54eaf |
|---|---|---|
| The median second's p99 in the last third, s | 1.57, 1.22, 1.23 | 1.23, 1.21, 1.34 |
| The worst second's p99, s | 2.85, 1.51, 1.63 | 1.80, 1.50, 1.62 |
| Seconds above 1.5 s, of 121 | 30, 1, 3 | 4, 0, 6 |
| us a posting in the last 20 s | 252, 235, 237 | 238, 225, 245 |

So the later fixes did not slow it. The slow runs of `tiered` and `sparse` above were on one machine within a quarter of an hour, which points to that machine.

### The limits on memory, and several legs of a pair

10f56ee4 and efb171ab ran `bench tiered --rate 420000 --skew 0.95 --duration 45s` alternately, with seeds 40101 to 40103 and no audit. The host withheld 3 to 6 cores, so both fell behind.
The traffic took 55-67 s and 52-59 s, and the CPU time that the host measured was 1,364-1,731 s and 1,321-1,446 s. The ranges overlap, so these changes cost nothing that this noisy comparison could measure.

## Questions for separate machines

One machine cannot show a slow machine beside fast ones, or any rate above about 550,000 postings/s.

1. Does a majority's pace, with roles that leave a slow machine, hold the p99 on 24 machines that nobody has selected, and with one of them at half speed?
2. Which stage saturates first on the way to 1.1 million postings/s, which are 800,000 discharges/s?

## 24 machines

The placement and the method are those of [where-the-time-goes.md](where-the-time-goes.md#the-second-table-at-8ad65327), with seven runners. **No machine was selected or replaced.** There were three sets of machines, and this section has every run on them.
Their hosts were busy: in each set, several machines lost 30 to 60% of their time for minutes. Traffic passes through tunnels that use the machines' cores. Together the runs took 183 core-hours.

### The second table, at 32457ab1

One run of `bench tiered --rate 820000 --duration 180s --defer-audit --seed 21001` on the third set: 148 million postings, 109 million discharges, and a passing audit. The shares within the busy time are from 7 s of `perf` stacks.

| Question | Measured |
|---|---|
| Discharges/s from second 60 | **610,800, at a p99 of 1.98 s.** Over the whole run the p99 was 2.51 s, and the maximum 5.2 s. From second 100, the median second had 1.26 s, and 3 of 80 were above 1.5 s |
| Time | 181.3 s, of which the schedule is 180 s; the deferred audit took 326 s more |
| The limit | 17 s by disk (140 GB over 24 disks at 350 MB/s); 8 s by CPU |
| Postings applied: half of the machines; 90%; the last | 181; 181; 181 s, sampled each second |
| Cycles settled | 182; 182; 182 s |
| A posting's result: p50; p99 | 189; 558 ms |
| From the last posting to the cycle's submission | 432; 1,114 ms |
| From the submission to SETTLED | 412; 1,986 ms |
| The machines' time | Computing 25%, sending 4%, disk 1.2% and 0.6% of waiting for it, withheld by the hosts 11%, idle 58% |
| The serial stages | One follower of ledger 1 was 93-100% busy throughout, and lagged without slowing its group. Its leader was 57-71% busy |
| The nodes' CPU time for a posting | 58 us |
| Why the slowest were slow | **A slower machine.** Shard 3's leader lost half of its time, and its driver was 77-94% busy. It moved only at second 72, when its apply loop had a backlog too |

### Old and new on the same machines

`bench tiered --rate 620000 --duration 50s` with a live audit ran alternately on the second set. From second 16, a busy loop took half of every core of one machine for 25 s.
Besides, a follower of ledger 1 lost about 40% to its host in every run. All six audits passed, and the cleared value differs by at most 0.05 points.

| Seed | 9c80b0ab: p99; the last cycle | 50632d46 | Seen in the new run |
|---|---|---|---|
| 20901 | 37.2; 88 s | 2.94; 54 s | |
| 20902 | 39.5; 91 s | 5.94; 51 s | Postings waited for up to 5.8 s, mostly before the busy loop began |
| 20903 | 7.23; 56 s | **28.8**; 80 s | From second 30, the machine with ledger 1's gateway and log archive lost 67% |

The majority's pace removes the slow follower's effect, but **the target of 2 s beside a slow machine is missed**, and the third pair is worse.

### The other runs

| Set, commit | `bench tiered` | Discharges/s | p99 | Audit | Seen |
|---|---|---|---|---|---|
| First, f40177c4 | `--rate 820000`, 110 s | About 605,000 by the ledgers' counters | 2.31 s | Live; passed 27 s late | A busy loop took half of the machine of ledger 1's leader for 30 s, and the first 20 s showed no effect. The worst seconds were the first 12, and [a runner's pauses](../decisions/several-runners.md#at-11-million-postings-a-second) |
| First, f40177c4 | `--rate 1100000`, 70 s | About 810,000 | 2.4 to 3.9 s in typical seconds | Stopped unfinished | Both followers of ledger 1 were full |
| Second, 50632d46 | `--rate 1100000`, 200 s | About 740,000 | Up to 72 s | Not run | Two of ledger 1's machines lost 25 to 50%, and it took about 250,000 of its 340,000 postings/s |
| Third, 32457ab1 | `--rate 1100000`, 70 s | About 815,000 | 1.3 to 3.9 s in the median second of each ten; at worst 4.6 s | Stopped unfinished | Two of ledger 3's machines lost about half at once |

So 1.1 million postings/s are sustained for a minute on two sets of three, but **800,000 discharges/s at 1.5 s is missed**, and no run at that rate has a complete audit. No run lasted five minutes.

## Each change

Each entry gives its changes' gains alone, and what failed.

| Part | Entries |
|---|---|
| The slowest replica, and roles on slow machines | [majority-pace](../decisions/majority-pace.md), [overloaded-roles](../decisions/overloaded-roles.md) |
| Snapshots, the disk and memory | [latency-of-long-runs](../decisions/latency-of-long-runs.md), [shared-archive-syncs](../decisions/shared-archive-syncs.md), [merge-bytes](../decisions/merge-bytes.md), [huge-page-repair](../decisions/huge-page-repair.md) |
| The finder | [concurrent-commits](../decisions/concurrent-commits.md), [sparse-searches](../decisions/sparse-searches.md), [hub-distances](../decisions/hub-distances.md), [repeated-postings](../decisions/repeated-postings.md) |
| A ledger's apply loop | [apply-cost](../decisions/apply-cost.md), [ledger-worker-count](../decisions/ledger-worker-count.md) |
| Codecs, shards, the gateway and the audit | [codec-cpu-time](../decisions/codec-cpu-time.md), [posting-path](../decisions/posting-path.md), [audit-read-ahead](../decisions/audit-read-ahead.md) |

## What stands in the way

1. **Three roles do not leave a slow machine.** A shard's leader ignores its driver's queue, which kept the second table's p99 above 2 s for most of the first 70 s. A gateway's clients and a log archive stay too, which gave 28.8 s.
   The first needs only the driver's backlog in the leader's candidacy, and is the cheapest gain that is left.
2. **Two slow machines of one group** still set its pace, as they must with three replicas. Ledger 1 then took 250,000 postings/s. Only a faster loop, or a ledger divided by account, gives slack for that.
3. **CPU time on one machine.** A posting takes 48 to 50 us against a limit of 10, and the ledgers have two thirds of it. Their `Apply` is 20,000 instructions in 200 functions, and [no change removed more than 4%](../decisions/apply-cost.md).
   One command for a cycle's legs would save under 1%, and framed connections about 2%, so neither was built.
4. **The disk of one machine.** 450 MB/s at 540,000 postings/s is all that it sustains. Hashlocks and secrets are half of the logs and records. Secrets of 128 bits would save 140 bytes, and were declined.
5. **Snapshots hold the whole state,** so each slows the apply loop by about 14% for a time that grows with it. Incremental snapshots were not built.
6. **The planner of `sparse`** was 92% busy after 150 s, and the machine had 25 of 32 cores busy.
7. **Ledger 1's limit of 25 million open debts** would end a run at 1.1 million postings/s after about 270 s.
