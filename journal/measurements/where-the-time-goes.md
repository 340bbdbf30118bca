# Where the time goes

## Questions for separate machines

One machine of 32 cores runs out of CPU time and disk near 400,000 postings/s, so it cannot answer these:

1. Which stage saturates first when CPU time is not shared: ledger 1's apply loop, the one active finder, or the audit? Do they allow 600,000 discharges/s on 24 machines?
2. What do `sparse` at 100,000 postings/s and a single busy pair cost when cores are not the limit?
3. Is every confirmed write kept after a loss of power, which drops unsynced data where SIGKILL does not? Three replica machines, two for finders and gateways, and the archive's suffice for this one.
4. Do spread leaders and a faster audit give five audited minutes at 600,000 discharges/s?

## Method

24 virtual machines of 8 AMD EPYC cores, and 5 or 7 more for the runners. The round trip is 3 ms, through tunnels that use the machines' cores. Speeds differ between machines by up to a factor of 2.
The profile is the standard one, with three replicas, TLS, fsync, the guard, log archives and a live audit of every event. [bench/machines](../../bench/machines/README.md) has the sampler.
Shares of time come from `/proc/stat`, and the busy share is divided by 8 s of `perf` stacks from every machine. Each figure is from one run.

## The first table, at 820080b2

`bench tiered --rate 600000 --duration 150s --seed 9401`: 90 million postings, 66 million discharges, and a passing audit. Ledger 1 had 3 machines, the other ledgers 9,
six shards 3, the finders 2, the gateways 4 and three archives 3.

| Question | Measured |
|---|---|
| Time | 167 s until the last cycle, of which the schedule is 150 s; 211 s until the audit ended. The highest rate that held, 820,000 postings/s, would need 110 s |
| The limit | **12 s.** Disk: 99 GB written, over 24 disks at 350 MB/s, the median of `dd` with a sync. CPU: 4.9 s on 192 cores at 10.4 us for a posting, which is its count of cache lines, hashes, encrypted bytes, messages and syncs on three replicas, times the measured cost of each |
| Postings applied: half of 16 machines; 90%; the last | 150.3; 150.8; 150.8 s |
| Cycles settled, on 16 machines | 152.3; 166.8; 166.8 s |
| Audit, on 5 runners | Four had read their ledgers when the last cycle settled; ledger 1's ended at 211 s |
| A posting's result: p50; p99 | 181; 348 ms, with commit delays of 20 to 250 ms |
| A log write with its sync | Under 1 ms; under 16 ms |
| From the last posting to the cycle's submission | 427; 796 ms, of which the netting window is 350 ms |
| From the submission to SETTLED | 432; 1,252 ms, against two commit delays: 286; 500 ms |
| The whole cycle | 843; 1,814 ms, and 801; 1,279 ms from second 60. The limit is 286; 500 ms. The longest took 40.5 s |
| The machines' time up to second 152 | Computing 20.4%, sending 3.9%, disk 0.7% and 0.4% of waiting for it, withheld by the hosts 3.1%, idle 71.6% |
| What the idle cores waited for | Input, and their machine's serial stage: ledger 1's apply loop was 66-72% busy, ledger 2's 55-64%, the finder's planner 56%, and a shard's driver up to 54% |
| Why the last cycles were last | **More work in sequence.** A leg paid at most 64 obligations of the busiest pair in each round trip, so a few cycles a second went on for 17 s |
| Why the slowest 1% was slow | **More work on a slower machine.** It led four of the six shards, and took 1.8 times a peer's CPU time for the same entries. It was 76% busy against 23% and 35%, and had a task waiting for a core 54% of the time |
| Why the last runner was last | **More work.** Ledger 1 has 31% of the postings. Its audit checked about 110,000 of its 185,000 a second, and ran only 57% of the time |

The machines mostly waited, so the serial stages and the placement come first, and the CPU time of a posting (80 us with the tunnels) after them.

## Harder cases, at 820080b2

| Case | Discharges/s | p99; max | What limits it |
|---|---|---|---|
| `tiered --rate 820000`, 60 s | 603,000 | 2.6; 28.8 s. A second's p99 is up to 3.7 s at first, and 1.3-1.6 s from second 18 | The same slow machine, with three shards' leaders: 80% busy, drivers at 73-91%. The audit fell 32 s behind |
| `tiered --rate 1000000`, 60 s | 685,000 | 9.6; 44 s | Postings to ledger 1 waited 8 s. One machine lost 71% of its time to its host, and delayed ledgers 2, 5 and 9 for 30 s |
| `sparse`, 100,000 postings/s, 120 s | 94,500 | 1.08; 1.56 s | Sustained. The finder's planner is 90% busy, and ledger 1's loop 63-72% |
| `tiered --dealers 3 --rate 100000`, 20 s | 57,000 | 1.29; 27.6 s | The 64 obligations of a leg: the last cycle settled 28 s after the traffic |

Every audit passed. The first two rates are from the ledgers' counters, because the report counts a discharge when the audit reaches it.

## The second table, at 8ad65327

Since the first: legs pay up to 250 obligations, [leaders are spread](../decisions/leader-preference.md#within-a-site), and the [runners are faster](../decisions/several-runners.md#at-820000-postings-a-second).
Of 36 machines, the 31 with the least steal time in a test of 10 s were kept, and the fastest got ledger 1 and the finders.

| Machines | Nodes, placed with `cluster init --node-hosts` |
|---|---|
| 4 x 3 | Ledger 1; ledgers 2, 5 and 9; 3, 6, 8, 11 and 13; 4, 7, 10, 12 and 14 |
| 6 | Six shards, with three replicas on each machine |
| 2 | The finders |
| 4 | A gateway each, and eight log archives: 1; 2, 5 and 8; 3 and 6; 4 and 7 |

The other settings are `min_commit_delay=20ms`, `max_commit_delay=250ms` and `max_clock_skew=2s`, which `cluster init` does not set. Both runs lasted five minutes and passed their live audits.

| `bench tiered` | `--rate 620000 --seed 9441`, 5 runners | `--rate 820000 --seed 9442`, 7 runners |
|---|---|---|
| Discharges/s from second 60 | **461,400, at a p99 of 1.46 s** | **604,900, at a p99 of 5.97 s** |
| Time for all postings | 301 s for 186 million | 306 s for 246 million |
| The limit, counted as above | 25 s by disk (207 GB); 10 s by CPU | 32 s by disk (270 GB); 13 s by CPU |
| Postings applied: half of the machines; 90%; the last | The machines' samples end at second 190 | 300.4; 304.9; 305.4 s |
| Cycles settled | The last at 301.3 s | 305.9; 305.9; 306.4 s |
| Audit ended | 303.3; 303.5; 303.5 s | 308.8; 309.1; 309.1 s |
| A posting's result: p50; p99 | 197; 349 ms | 206; 5,383 ms |
| A log write with its sync | Under 1 ms; under 16 ms | The same |
| From the last posting to the cycle's submission | 430; 867 ms | 429; 5,379 ms |
| From the submission to SETTLED | 394; 799 ms | 445; 1,456 ms |
| The whole cycle, whose limit is 286; 500 ms | 813; 1,463 ms, and at most 3.5 s | 863; 5,967 ms, and at most 11.9 s |
| Computing; sending; disk and waiting for it | 21.9%; 4.6%; 1.6% | 26.3%; 4.9%; 1.7%, on 23 machines: one sampler failed |
| Withheld by the hosts; idle | 8.8%; 63.1% | 8.5%; 58.6% |
| The serial stages beside the idle cores | The apply loops of ledgers 1 and 2: 57-71%. The planner: 64%. A shard's driver: 12-33% | 62-73%; 58%; 15-40% |
| The nodes' CPU time for a posting | 67 us | 63 us |
| Why the last were last | No tail. **Slower machines** made the worst seconds: from 130 to 145, six lost 34-54% to their hosts, and the planner was 93% busy | **A slower machine.** In the last 9 s a follower of ledger 1 lost 44%, and its loop was 100% busy. From second 120 to 172 one of ledger 3 lost 50%, and that ledger's postings waited up to 10 s |

An apply loop starts its workers as it fills, so its utilization stays near 70% over a wide range of rates.

### Every other run since the first table

| Case | Commit | Steal: mean; worst machine | Discharges/s | p99; max | Seen |
|---|---|---|---|---|---|
| `tiered --rate 820000`, 5 minutes | 1416b1a7's changes, on an earlier base | 5%; 25% | **611,800** | 2.28; 7.3 s | 245 of 300 seconds had a p99 of at most 1.5 s. In 39 of the others a runner that had lost 41% sent its rows late; runners now draw further ahead |
| The same, on machines that were not selected | 0f98b010 | 11%; 34% | 589,000 | Up to 18 s | Stopped at second 76, without an audit. The active finder's machine lost 34%, and its planner was 94% busy |
| The same, selected | 1e547bd1 | 13%; 59% | 497,000 | Up to 37 s | Stopped at second 70, without an audit. Five machines, two of them runners, lost 30-59% |
| `tiered --rate 1100000`, 75 s | As the first row | 6%; 17% | 753,400 | 13.4; 14.7 s | Ledger 1 took 140,000 to 370,000 of its 338,000 postings/s, as its slowest replica allowed. The planner was 61% busy |
| `tiered --dealers 3 --rate 100000`, 20 s | 8ad65327 | | 63,600 | 1.12; 1.34 s | The maximum was 27.6 s with legs of 64 obligations |

The runs that ended passed their audits. Six runs of 15 s are in [several-runners.md](../decisions/several-runners.md#at-820000-postings-a-second).

## What stands in the way

Ledger 1 and one finder allow 600,000 discharges/s on 24 machines, but **no run held a p99 of 1.5 s at that rate**. The job then takes 10 times the limit, and about 60% of the cores are idle.

1. **A ledger runs at the pace of its slowest replica.** A follower with a backlog [throttles its group](failover-under-load.md), unless it has under half of the log's rate. At 1.1 million postings/s, ledger 1 fell to 214,000 a second
   for 6 s with its leader's loop 57% busy, while a follower that had lost 36% was at 100%. That keeps a successor ready, and a host that withholds a third of a machine therefore sets the p99. Letting one of three replicas lag for a minute would
   trade that for a slower failover. It was not built.
2. **Roles do not leave such a machine.** They move when a delay exceeds twice another's plus 50 ms, which steal time does not cause: a finder stayed at 94% beside a standby that had lost 4%. Steal time itself could be the signal, but it moved between machines within a minute.
3. **Ledger 1 is one serial loop.** It applied at most 370,000 postings/s for 6 s, at 79%, which is 1.2 million for the cluster. More machines do not help it; only a ledger divided by account would.
4. **The netting window and the commit delays** are 636 of the median's 813 ms. No stage is busy during them.
5. **The CPU time of a posting** is six times its limit, with a [flat profile](main-job-on-one-machine.md). It limits one machine, and not these.

## Power loss

Three machines with all replicas, two with a finder and a gateway each, and one with the archive. A power loss killed the processes, dropped unsynced writes and emptied `/dev/shm`.
`tiered --rate 60000` ran for 130 s. Beside it a client posted 10,000 forward-dated debts a second to ledgers 1 and 2, and cancelled every eleventh 3 s later.

| Power lost | Off for | Seen by clients |
|---|---|---|
| One replica machine, with five ledgers' leaders | 5 s | One second with a p99 of 1.6 s, against 1.15 s |
| The archive's machine | 5 s | Two seconds at 2.1 s, and one at 4.2 s on its return |
| All six | 3 s | No outcome for 14 s; back to 1.2 s after 22 s; 3,268 cycles refused |
| All six again, 30 s later | 3 s | No outcome for 12 s; back after 24 s; 4,748 refused |

**Nothing confirmed was lost.** The live audit matched all 7.8 million acknowledged postings and 4.1 million SETTLED cycles, and `cervane audit` passed on a second reading of the 33.7 million events.
A list of the open debts had each of the 1,200,000 forward-dated ones with its amount and date, except exactly the 106,364 whose cancellation was confirmed.
