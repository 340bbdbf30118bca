# A returned disk and an empty member replaced the served history

**Found by** an independent test of returned disks, on real processes.

**Symptom.** A rolled-back group had served in the term of its lost commits. One member got back its longer disk, and another was wiped.
Those two elected the disk, and the third member was quarantined. A confirmed deposit and a leg of a settled cycle were undone in 8 of 8 runs,
in some without any loss report. An operator who discarded logs one at a time after a refused acceptance formed the same quorum.

**Cause.** A survey was complete if any log reached the committed time and term. It then required the latest log in Raft's order, which was another one.

**Fix.** The latest log must reach that bound. Within one history it has every commit, so no healthy group fails the check. Two histories can end
at the same position, so a fenced member also campaigns only if its own log reaches the bound of its survey.

**Cost.** Beside two serving members, a longer returned disk now reports lost data and stays fenced, until their log passes it or the operator
discards it. Before, it was quarantined after one election. No message or stored value changes.
Meanwhile, the restart of a serving member [stopped the group](returned-disk-stops-group.md). From version 6, the disk is quarantined at once.

**Tests.** `TestReturnedDiskAndEmptyMemberDoNotReplaceTheServedHistory`, `TestSequentialDiscardsServeNothingBeforeTheAcceptance`,
`TestReturnedDiskWithTheSameLastPositionDoesNotCampaign`,
`TestLatestDiskOfAnotherHistoryWaitsForTheOperator`. The two earlier tests of an elected disk now use slow clocks, which that election needs.

## Slow clocks

If the group's clock had been behind the disk's last entry ever since the rollback, the disk reached every bound, and was still elected.
Times cannot tell it from a longer log of the same history, but [term IDs](returned-disk-after-compaction.md) can. Its member now reports
lost data: `TestReturnedDiskWithALaterTimeDoesNotReplaceTheServedHistory`.

That alone failed in a test in which the serving member was down, because the voting records of the other two stood in for its answer. So a
record also holds the last term ID that its member has served, and a member whose disk contradicts it waits for every peer:
`TestReturnedDiskWithALaterTimeAwaitsASilentMember`, `TestRecordFileKeepsTheServedTermStart`.
