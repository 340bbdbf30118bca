# A loss report trusted a shard that had begun again

**Found by** an independent test of the operator's tools.

**Symptom.** A shard was wiped and went on after `cluster accept-loss`. When a ledger was lost, the report lacked its settled leg, and named no unread shard.

**Cause.** Only a ledger's history was compared with the backup.

**Fix.** The report checks that the shard still has the last outcome of its snapshot. As for a ledger, that shows nothing once the outcome has
expired, or after a rollback to a point after the backup. Nor does it if the snapshot has no outcome.
[The group's term](loss-report-trusts-rollback.md) shows those.

**Cost.** One more record is read from each shard.

**Test.** `TestLossReportNamesAShardThatBeganAgain`.
