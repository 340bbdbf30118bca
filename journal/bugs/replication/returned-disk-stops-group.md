# A returned disk and one restart stop a serving group

**Found by** an independent test of the [check of the latest log](returned-disk-is-elected.md), on real processes.

**Symptom.** Every node was rolled back, and the group served. Member 3 got back its longer disk of the same term, and member 1 restarted.
Both reported lost data, and member 2 had no leader, in 2 of 2 runs. `accept-loss` refused. Discarding the log of member 3 restored service,
with every write that had been confirmed since the rollback.

**Cause.** The survey of member 1 includes the log of the fenced member 3. That log is the latest in Raft's order and does not reach the
committed time, so `describeDataLoss` keeps member 1 fenced too. Without a quorum, the served log never passes the disk.

**Why the check stays.** It caused this regression: the build before it quarantined the disk and served. But that build let a returned disk
undo confirmed writes, which is worse than an outage. The disk does hold lost commits, so the report is true.

**Fix.** [Term IDs](returned-disk-after-compaction.md) prove that the other two members have another history. If one of them is unfenced,
member 3 is quarantined at their first answers, and starts again without a log.

**Test.** `TestGroupWithAReturnedDiskCommitsAfterOneRestart`, with the restart during and after the disk's return.

## The marker of the returned disk

An independent test of that fix returned the whole data directory, with a later term. `replica.initialized` lies outside the quarantine, so the
empty member reported the disk's commits as lost, and member 1 adopted that report at its restart.

A member that is quarantined because an unfenced peer has another term ID now removes the commit bounds from its marker, and those of
its last run from its voting record. A first attempt did so only after the survey's comparison, and failed on real processes: the digests
had stopped the member first.

**Cost.** The quarantine and its log line are then the only traces of the lost commits. A peer that is fenced before the quarantine can still
adopt the bound of a later term, and reports that real loss until `accept-loss`.

**Tests.** `TestMemberCatchesUpAfterTheQuarantineOfAReturnedDiskWithAMarker`, `TestDigestsThatPrecedeTheSurveyReportASupersededHistory`.

## A restart before the quarantine

A second independent test restarted the member once before its quarantine. Its voting record of earlier runs then had the disk's bound, and
the group stopped at a peer's restart until `accept-loss`.

While a member is fenced, its record now keeps the bound of its last unfenced run apart, and the quarantine returns to that one. That costs 25 bytes.
`TestReturnedDiskThatRestartsBeforeItsQuarantineCatchesUp`.
