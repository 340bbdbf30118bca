# An accepted loss can discard the most complete log

**Found by** an independent test of `cluster accept-loss`, in the core's harness. It has not been run on processes. Both cases are open.

## A prefix is elected

**Symptom.** Every member is rolled back and rebooted, and completes its survey. The loss is reported before they append anything.
One member gets back its latest disk without a reboot. After the acceptance, a member with a prefix of that log leads, and the holder
is quarantined with a confirmed commit. This happens for 2 of the 3 choices of the holder, depending on the order of the campaigns.

**Cause.** The first survey stores the prefix in each voting record, and the peers confirm the records. `getSurveyedLog` returns the
earlier of the surveyed and the recorded log, so no member requires the longer one.

**Not affected.** The longest log is elected if the records precede the rollback, the first survey shows the loss, or the holder has rebooted.

**Fix to try.** Ignore the record after an acceptance: `isConfirmed && !c.loss.isAccepted` in `getSurveyedLog`. In a trial the longest
log was elected for every holder, and the core's earlier tests passed. No other package was run. Still to test: a member that misses
the acceptance or restarts after it, and therefore uses its record.

**Tests.** `TestKnownIssueLongestLogIsElectedDespiteRecordsOfItsPrefix`, `TestLongestLogIsElectedAfterAnAcceptance`.

## The digests quarantine the most complete log

**Symptom.** A rolled-back group has served past a checkpoint. A returned disk has a longer log in a later term. No member refuses
the acceptance, and the holder then stops because its state differs from that of a majority.

**Cause.** `compareDigests` exempts the holder only while its peers report `LostCommitBound`, which ends with their acceptance.

**Fix to try.** Let `CheckLogMatching` also fail if a fenced peer's digest differs, so that the operator selects the history.
The test must then expect that refusal. This has not been tried.

**Test.** `TestKnownIssueMostCompleteLogSurvivesTheDigestsOfAnotherHistory`.
