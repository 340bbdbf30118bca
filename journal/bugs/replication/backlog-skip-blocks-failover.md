# A follower that skipped its backlog blocked a failover

**Found** by an independent test of slow followers. It was a regression of 5deef03b, and was never released.

**Symptom.** A ledger with 450,000 open debts committed nothing for 13 to 19 s if its leader was killed while a follower with 9% of a core installed a snapshot to skip its backlog.
Without a snapshot, the outage was 0.4 to 2.0 s. Nothing was lost.

**Cause.** The installation ran in the log's write loop, so the follower's votes and appends waited for the whole state to be restored. The leader checked that the others were a quorum only when it sent the snapshot.

**Fix.** [Skipping a backlog](../../decisions/majority-pace.md) is removed. A majority still sets the pace, and roles still leave a slow machine.

**Rejected, without a prototype.** The installation could be a task of the applier. But that task must overtake up to 64 MiB of queued entries, wait until the snapshot's last entry and commit index are durable,
and be ordered with compaction and with a snapshot that Raft requests meanwhile. The write loop provided that order. The gain was small, because a snapshot holds the whole history and is rarely smaller than a ledger's backlog.

**Cost.** A [very slow follower](slow-follower.md) of a small group stays behind again, and its log has no bound.

**Test.** `TestVerySlowFollowerReceivesNoSnapshotAndThrottlesNothing`.

## Outages without a snapshot

The same scenario could exceed its limit of 4 s without any snapshot, because every election and commit then needs the starved follower. Each cluster had four cores of a shared machine.

| Code | Leader killed after | Outages |
|---|---|---|
| Without skipping | 50 s of load | 1.2 and **4.3** s |
| Without skipping | 12 s | **12.1**, 0.4, 1.5 and 0.9 s. Compilers ran at idle priority during the first |
| With skipping, before any snapshot was sent | 12 s | 2.2 and **5.1** s |
| 0.5.0 | 12 s | 2.4, 0.4 and 0.4 s |

In the two long outages without skipping, the healthy follower needed several terms to be elected or to remain the leader. In at least three of those six runs it logged a step-down for an inactive quorum, 2.8 s after its election.
[starved-follower.md](starved-follower.md) has the cause, its fix, and more runs of 0.5.0.
