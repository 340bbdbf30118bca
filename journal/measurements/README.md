# measurements

- [Auditing a million events a second](audit-throughput.md)
- [Plan a large backlog in 24 s instead of 36 s](backlog-speed.md)
- [The baseline](baseline.md)
- [The check after the ledger's partitions](check-after-the-partitions.md)
- [The check after the rewrite of the data path](check-after-the-rewrite.md)
- [The check after the finder's sweep](check-after-the-sweep.md)
- [Every cluster benchmark up to release 0.3.0](cluster-results-0.3.0.md)
- [From the baseline to ten times the peak](cluster-throughput.md)
- [Recovery from competing CPU load](competing-load.md)
- [Figures of single components](component-figures.md)
- [Coordinator throughput](coordinator-throughput.md)
- [What the fixes of version 4 cost in speed](cost-of-version-4.md)
- [What the fixes of versions 4 and 5 cost in speed](cost-of-version-5.md)
- [What the fixes of versions 4 to 6 cost in speed](cost-of-version-6.md)
- [What version 7 and the log archive cost in speed](cost-of-version-7.md)
- [Failover, slow followers and the replica's CPU under load](failover-under-load.md)
- [Faults at full load on separate machines](faults-at-the-limit.md) (known issue)
- [The checks on the finished code of version 8](final-check-of-version-8.md)
- [The checks on the finished code](final-check.md)
- [The final runs on one machine](final-one-machine-runs.md)
- [One finder, with batched memory access and parallel search](finder-throughput.md)
- [The independent check](independent-check.md)
- [The latency of a cycle](latency-of-a-cycle.md)
- [The cost of a leg](leg-cost.md)
- [An hour at the peak, an idle cluster and half an hour of scarce cash](long-runs.md) (known issue)
- [The main job on one machine](main-job-on-one-machine.md)
- [Cut the maximum circulation by falling thresholds](netting-value.md)
- [What limits `tiered` next](next-bottlenecks.md)
- [The PostgreSQL comparison](postgres-comparison.md)
- [Power loss, partitions and a destroyed machine](separate-machines.md)
- [Submitted cycles on 1, 2 and 4 shards](shard-scaling.md)
- [Stalls of a large ledger](snapshot-stalls.md)
- [Why `sparse` degrades after 30 seconds](sparse-limits.md)
- [The speed of version 8](speed-of-version-8.md) (known issue)
- [Streams and retries at several hundred thousand postings a second](stream-scaling.md)
- [The cost of sweeps as unfundable debts pile up](sweep-cost.md)
- [The targets of version 7](targets-of-version-7.md)
- [Generating and timing traffic with unequal amounts](unequal-workloads.md)
- [Where the time goes](where-the-time-goes.md)
