# A loss report trusted a group that was rolled back to a point after the backup

**Found by** an independent test of the fix for a [wiped shard](loss-report-trusts-wiped-shard.md).

**Symptom.** After such a rollback and `cluster accept-loss`, the report lacked the shard's settled legs and named no unread shard. A ledger's lost
writes were missing in the same way. `cluster reapply` even removed a member that the registry had lost.

**Cause.** The report compared only the history up to the backup, which such a group still has.

**Fix.** An accepted loss raises the group's term above the seconds since 1970. The report still reads each group, and then names it if its term
exceeds both the snapshot's and the backup's time. If that is the registry's shard, each name with an account since the backup stays a member.

**Cost.** One status call for each group.

**Tests.** `TestLossReportNamesAShardThatLostALaterOutcome`, `TestLossReportNamesALedgerThatLostALaterWrite`,
`TestReapplyRemovesNoMemberThatARolledBackRegistryLacks`.

## Clocks behind the backup

**Found by** a review of that fix. A loss that was accepted while the members' clocks were behind the backup's time was missed.

**Fix.** A term that has risen by over 100,000 counts too. A group's first accepted loss raises it by over a billion, and an election by one.

**Cost.** A group with that many elections since the backup is named without a loss.

**Test.** `TestAcceptedLossIsRecognisedWithAClockBehindTheBackup`.

Both rules missed some losses and named others that had not occurred. [Loss epochs](../replication/loss-guessed-from-terms.md) have replaced them.

## A removed member was added again

**Symptom.** After such a loss, `reapply` added a member again that had been added, had had an account and had been removed
since the backup. The registry's list omits a removed name, like one that it has lost.

**Fix.** Such a name is no member if a ledger has recorded its removal, and none has a [note](../members/member-unknown-without-shard.md) of it with that
sequence or a higher one. The registry must answer and lack the name, because [sequences can be reused](../members/reused-removal-sequences.md).

**Cost.** One query of each ledger for every 2,000 removed names.

**Test.** `TestReapplyKeepsARemovalAfterARegistrysLoss`.

## Still open

An independent test of that fix found changes that the report misses if shard 1 is unreachable or has lost them: the removal of a member that the
backup has, and the second addition of a removed name. If shard 1 is unreachable, every name with an account since the backup also stays a member.
`TestKnownIssueReapplyKeepsARemovalWithoutTheRegistry` shows the first case.

**Failed attempt.** Subtracting the ledgers' removals from the backup's members, also without the registry, fixed that test. It failed
`TestReapplyKeepsAnAdditionThatFollowsARegistrysLoss/unreachable`, in which it removed a confirmed member.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
