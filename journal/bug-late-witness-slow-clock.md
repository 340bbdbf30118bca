# A late witness was ignored after a start with slow clocks

**Found** by an independent test of the witnesses on real processes.

**Symptom.** Every disk of a ledger was rolled back, and the group started before its witnesses with every clock 60 s behind. It served
without a confirmed deposit, although the witnesses then came up with that commit in their files.

**Cause.** A commit counted as lost only if its time was inside the restart gap, and the gap ended before it.

**Fix.** A saved commit after the gap's start is also lost if its term precedes that of the gap's end. That alone fails, because a
rolled-back group uses its terms again. So the member also compares the commit with the answers to its next questions. Every majority
of unfenced members includes a holder of each surviving commit, so the commit is lost if no log of such a majority reaches its term and time.

**Still open.** If the group has reached both the term and the time of the commit before the witness answers, the pair equals that of a commit
since the restart. Rejecting it would fence a healthy group whose witness has restarted. Telling them apart needs the commit's index
and an entry that compaction may have deleted, which has not been tried.

**Cost.** Such a loss is reported up to a second after the witness's answer.

**Tests.** `TestLateWitnessStopsAGroupWithItsClockBehindTheLostCommit`, `TestLateWitnessDoesNotStopAFollowerThatLags`, and the expected failure
`TestKnownIssueLossIsDetectedAfterASlowClockPassesTheCommit`.
