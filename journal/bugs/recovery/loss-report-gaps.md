# The loss report trusted a wiped group, and omitted the controls of format 1

## Found

An independent test of the restore tools wiped shard 1: the report listed every member as removed, and `cluster reapply`
removed them from the restored cluster. A wiped ledger counted as a survivor without writes once its new log was long
enough. Suspensions, caps and mandates that 0.1.0 had logged were not listed.

## Cause

The report believed any registry, and compared only a ledger's cursor. It took every account event without an actor for
a record of a missed lock, and format 1 has no actors.

## Fix

The registry must continue the backup's: the same name at each index, or a removal that its sequence counts. A ledger
must still have the backup's last event, or its first for an older backup, at a time up to the snapshot's. Otherwise the
group is reported as unread. An account event without an actor is a write unless it has a lock record.

## Cost

`backup.json` has a new field, `event_cursor`. The check cannot notice the loss of a ledger that was added after the
backup, or of commits that followed the backup.

## Tests

`TestLossReportTrustsNoGroupThatBeganAgain`, `TestRegistryMustContinueTheBackup` and
`TestLostWritesIncludeControlsWithoutActor`.
