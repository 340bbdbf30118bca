# An accepted loss was guessed from the increase of the term

**Found by** independent tests and a review of the fixes for [loss reports](../recovery/loss-report-trusts-rollback.md) and
[late witnesses](gap-before-accepted-loss.md).

**Symptoms.**

- After a backup just after `cluster accept-loss` and three restarts, the loss report named a loss that had not occurred.
- It missed a second loss within 28 hours, if the clocks were behind the backup.
- Ten elections after an acceptance hid a late witness's evidence of a second loss.
- A member that got back a disk with a loss report from before the acceptance stayed fenced.

**Cause.** An acceptance raised the term to the seconds since 1970, and an election by one. With a loss at second 0, three elections gave the same
term as a second loss at second 3. A loss report in a marker had no term.

**Fix.** A term is `epoch * 1,000,000 + elections`. An acceptance starts the epoch of its second, or the next after the highest known one if the
clock is behind that. Every decision compares epochs. The term is already in each vote, entry, snapshot and backup, so no leader has to log
anything, and no stored format changes. A marker's loss report has a term, and any commit of a later epoch supersedes it.

Reading the code showed two acceptances that raised no term. One was on a member that had completed an earlier survey. The other emptied the marker,
and was followed by a reboot before the term was written. The marker now requires the new term, so that member reports a loss again.

**Rejected.** A record in the replicated state needs an entry, which the first leader may not live to commit, and which a group below version 5
cannot log. A billion terms for each epoch would exceed 2^53, so that the `term` metric would not show an election.

**Cost.** A term has 16 digits after a loss. The millionth election after an acceptance counts as another. Members that accept one after the other
can each start an epoch, which puts the time of the loss a second later. An acceptance has to be repeated if a silent witness knows a lost epoch
that the clock has not passed.

**Tests.** `TestElectionsAfterALossBeforeTheBackupAreNoFurtherLoss`, `TestSecondLossIsRecognisedWithAClockBehindTheBackup`,
`TestSecondLossIsDetectedAfterTenElections`, `TestMemberWithALostCommitMarkerRejoinsAfterAnAcceptedLoss`,
`TestAcceptanceIsRecordedDespiteARebootAtAnyStep`, `TestAcceptanceAfterACompleteSurveyStartsALossEpoch`,
`TestMarkerRequiresTheTermOfAnAcceptance`, `TestLossThatFormat4AcceptedIsRecognised`.

## What was left

A build of format 4 has stored only the seconds, so no rule tells its second acceptance from elections. While a group's last acceptance is such a
one, a loss report keeps the estimate and its first two symptoms. A late witness's evidence is always kept. The expected failure is
`TestKnownIssueElectionsAfterALossThatFormat4AcceptedAreNoFurtherLoss`.

This ended with the loss report, which was the only reader of that estimate, and with the support of peers before release 0.4.0.
