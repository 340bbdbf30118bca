# An accepted loss discarded the most complete log

**Found by** an independent test of `cluster accept-loss`, in the core's harness.

## A prefix was elected

**Symptom.** Every member was rolled back and rebooted, and completed its survey. The loss was reported before they appended anything.
One member got back its latest disk without a reboot. After the acceptance, a member with a prefix of that log led, and the holder
was quarantined with a confirmed commit, for 2 of the 3 choices of the holder.

**Cause.** The first survey stored the prefix in each voting record. `getSurveyedLog` returned the earlier of the surveyed and the recorded log.

**Fix.** A member that has reported a loss ignores its record there. The first idea was to do so only after an acceptance, but a returned
disk can end the report without one.

**Cost.** After a loss report, the election needs a holder of the latest log.

**Tests.** `TestLongestLogIsElectedDespiteRecordsOfItsPrefix`, `TestDiskThatEndsALossReportIsElectedDespiteRecordsOfItsPrefix`.

## The digests quarantined the most complete log

**Symptom.** A rolled-back group had served past a checkpoint. A returned disk had a longer log in a later term. Its member stopped
because its state differed from that of a majority.

**Cause.** `compareDigests` exempted the holder only while its peers reported `LostCommitBound`: not after their acceptance, and not with other evidence.

**Fix.** The command [refuses such logs](accepted-loss-joins-logs.md). A digest stops no member that reports a loss, and counts only from a peer
that has completed a survey.

**Cost.** At a start of the whole group, a quarantine by digests waits for a peer's survey.

**Tests.** `TestMostCompleteLogSurvivesTheDigestsOfAnotherHistory`, `TestDigestsQuarantineNoMemberBeforeTheOperatorsSelection`,
`TestDigestsOfServingPeersQuarantineNoMemberThatReportsALoss`.
