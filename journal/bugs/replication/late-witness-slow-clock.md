# A late witness was ignored after a start with slow clocks

**Found** by an independent test of the witnesses on real processes.

**Symptom.** Every disk of a ledger was rolled back, and the group started before its witnesses with every clock 60 s behind. It served
without a confirmed deposit, although the witnesses then came up with that commit in their files.

**Cause.** A commit counted as lost only if its time was inside the restart gap, and the gap ended before it.

**Fix.** A saved commit after the gap's start is also lost if its term precedes that of the gap's end. That alone fails, because a
rolled-back group uses its terms again. So the member also compares the commit with the answers to its next questions. Every majority
of unfenced members includes a holder of each surviving commit, so the commit is lost if no log of such a majority reaches its term and time.

If the group has reached both the term and the time of the commit before the witness answers, the pair equals that of a commit
since the restart. So from version 6, replies also carry a [term ID](returned-disk-after-compaction.md). A witness keeps the last 8 of each
group, and a commit is lost if the applied history has another ID for its term, or has skipped that term. A later loss epoch supersedes them.
Each ID also has the [time of its last reply](running-witness-slow-clock.md).

**Cost.** Such a loss is reported up to a second after the witness's answer.

**Tests.** `TestLateWitnessStopsAGroupWithItsClockBehindTheLostCommit`, `TestLateWitnessDoesNotStopAFollowerThatLags`,
`TestLossIsDetectedAfterASlowClockPassesTheCommit`, `TestWitnessedTermDoesNotStopAFollowerThatHasNotAppliedIt`, `TestClientWitnessesTheTermIDOfItsReplies`.
