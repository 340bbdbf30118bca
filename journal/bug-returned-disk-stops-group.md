# A returned disk and one restart stop a serving group

**Found by** an independent test of the [check of the latest log](bug-returned-disk-is-elected.md), on real processes.

**Symptom.** Every node was rolled back, and the group served. Member 3 got back its longer disk of the same term, and member 1 restarted.
Both reported lost data, and member 2 had no leader, in 2 of 2 runs. `accept-loss` refused. Discarding the log of member 3 restored service,
with every write that had been confirmed since the rollback.

**Cause.** The survey of member 1 includes the log of the fenced member 3. That log is the latest in Raft's order and does not reach the
committed time, so `describeDataLoss` keeps member 1 fenced too. Without a quorum, the served log never passes the disk.

**Why the check stays.** It caused this regression: the build before it quarantined the disk and served. But that build let a returned disk
undo confirmed writes, which is worse than an outage. The disk does hold lost commits, so the report is true.

**Fix.** [Term IDs](bug-returned-disk-after-compaction.md) prove that the other two members have another history. If one of them is unfenced,
member 3 is quarantined at their first answers, and starts again without a log.

**Test.** `TestGroupWithAReturnedDiskCommitsAfterOneRestart`, with the restart during and after the disk's return.
