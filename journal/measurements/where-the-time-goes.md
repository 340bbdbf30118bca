# Where the time goes

## Questions for separate machines

One machine of 32 cores runs out of CPU time and disk near 400,000 postings/s, so it cannot answer these:

1. Which stage saturates first when CPU time is not shared: ledger 1's apply loop, the one active finder, or the audit? Do they allow 600,000 discharges/s on 24 machines?
2. What do `sparse` at 100,000 postings/s and a single busy pair cost when cores are not the limit?
3. Is every confirmed write kept after a loss of power, which drops unsynced data where SIGKILL does not? Three replica machines, two for finders and gateways, and the archive's suffice for this one.
4. Do spread leaders and a faster audit give five audited minutes at 600,000 discharges/s?

## Method

24 virtual machines of 8 AMD EPYC cores, and 5 more for the runners. The round trip is 3 ms, through tunnels that use the machines' cores. Speeds differ between machines by up to a factor of 2.
The profile is the standard one, with three replicas, TLS, fsync, the guard, log archives and a live audit of every event. [bench/machines](../../bench/machines/README.md) has the sampler.
Shares of time come from `/proc/stat`, and the busy share is divided by 8 s of `perf` stacks from every machine. Each figure is from one run.

## The first table, at 820080b2

`bench tiered --rate 600000 --duration 150s --seed 9401`: 90 million postings, 66 million discharges, and a passing audit. Ledger 1 had 3 machines, the other ledgers 9,
six shards 3, the finders 2, the gateways 4 and three archives 3.

| Question | Measured |
|---|---|
| Time | 167 s until the last cycle, of which the schedule is 150 s; 211 s until the audit ended. The highest rate that held, 820,000 postings/s, would need 110 s |
| The limit | **9 s.** Disk: 99 GB written, over 24 disks at 450 MB/s. CPU: 4.9 s on 192 cores at 10.4 us for a posting, which is its count of cache lines, hashes, encrypted bytes, messages and syncs on three replicas, times the measured cost of each |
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
