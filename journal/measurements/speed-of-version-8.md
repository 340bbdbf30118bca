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

## Questions for separate machines

One machine cannot show a slow machine beside fast ones, or any rate above about 550,000 postings/s.

1. Does a majority's pace, with roles that leave a slow machine, hold the p99 on 24 machines that nobody has selected, and with one of them at half speed?
2. Which stage saturates first on the way to 1.1 million postings/s, which are 800,000 discharges/s?
