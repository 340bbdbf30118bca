# What limits `tiered` next

[main-job-on-one-machine.md](main-job-on-one-machine.md) has since replaced this ranking.

The machines and the method are those of [disk-bandwidth.md](../decisions/disk-bandwidth.md). Each figure is from one run, with two shards. The three machines
differed in speed, and their hosts withheld up to 4 cores. `cervane bench` prints the same stages. To see the limits behind the disk, give it `--data-directory` on a tmpfs.

Rank 1 was [halved later](../decisions/bytes-for-a-posting.md).

| Rank | Limit | Evidence | What to try |
|---|---|---|---|
| 1 | The disk, at 400 to 500 MiB/s | 210,000 postings/s write 400 MiB/s, and 300,000 write 550 to 680. 310,000 discharges/s need about 420,000 postings/s, so the bytes must halve, or the nodes need several disks. | Used IDs are 80 bytes for each posting and replica. A shard's records repeat what its ledgers store. Ledgers log each cycle's submission ID and terms with every leg. The archive's snapshots copy the history again. |
| 2 | The way from the schedule to the gateway's limiter | On a tmpfs, 340,000 postings/s held a p99 of 1.3 s on the first machine. With 440,000 to 680,000 scheduled, latency rose as if only 280,000 to 370,000 a second were sent. In the two runs that measured it, netting was 0.7 to 1.8 s behind the admitted postings, so the [backlog is before that](../decisions/overload.md#postings). | Read `send_lateness_ms` and `posting_latency_ms` in the report's series. The first suspect is the load generator's one goroutine for the schedule; `--runners` divides it. |
| 3 | The finder's planning goroutine | 55-60% busy at 210,000 postings/s and 65% at 300,000. At rank 2's limit it is 93-97% busy, at 135,000 to 200,000 cycles/s, but not yet behind. It computes for half of that time, and otherwise waits for its parallel steps, which use 0.95 cores. | Overlap the application of events with the searches. |
| 4 | Ledger 1's apply loop | 45-50%, 57% and 77-81% at those rates, with 0.35 cores of its own. A backlog takes it to 100%. | Its waits for the workers; fewer legs. |
| 5 | All 32 cores | 25 to 27 are busy at rank 2's limit, with the load generator. | Fewer messages between nodes; history that is encoded once. |
| 6 | A shard's driver | 20-25%, 25% and 60-68%, with 0.22 cores of its own. | More shards. It probably waits for the state lock, which apply holds for 45% of the time. |

At rank 2's limit the history's writer is 40% busy on its busiest replica, the Raft loop 11%, and the gateway uses 1.1 cores on several goroutines.
The archive's log is 67% busy at 210,000 postings/s, but it shares each sync among all waiting groups, so the duration of its step matters and its utilization does not.
