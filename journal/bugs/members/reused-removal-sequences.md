# Shard 1 reuses removal sequences after an accepted loss

**Found by** an independent test of the [renewal of notes](member-unknown-without-shard.md) and of the
[loss report's removals](../recovery/loss-report-trusts-rollback.md). Each had caused a regression.

**Symptom.** After a rollback of shard 1, a gateway that could not reach it accepted a post to a member that had been removed since.
After a loss of its disks, `cluster reapply` removed a member that had been added again.

**Cause.** The ledgers order a name's notes and removals by the registry's `removal_sequence`, which decreases with an accepted loss.
A renewal raised every note to the current sequence, and the loss report compared sequences from both sides of the loss.

**Fix.** A renewal sends sequence 0, so a note keeps its own. The loss report uses a ledger's removal only if the registry answers and lacks the name.

**Cost.** Without shard 1, `reapply` [misses removals](../recovery/loss-report-trusts-rollback.md#still-open) as it did before. A renewal that replaces a missing note
does not show that a removed name was added again, so that member needs shard 1.

**Tests.** `TestGatewayRenewsMemberNotes` and `TestReapplyKeepsAnAdditionThatFollowsARegistrysLoss`.

## A note from the lost interval

An addition in the lost interval also writes a note, whose sequence a later removal of that name may not exceed
(`TestKnownIssueRemovalAfterARegistrysRollbackSupersedesANote`). Not tried: continue the sequence above all earlier ones after an accepted loss.
The replicated state has no input that marks an acceptance.

**Fix.** From version 7, the next sequence is at least the entry's time in milliseconds times 65,536, so it rises across a loss without
any such input. A prefix of the term's loss epoch would do the same, but that epoch also comes from a wall clock, and no state depends on terms yet.

**Test.** `TestRemovalAfterARegistrysRollbackSupersedesANote`, which fails with the rule of version 6.
