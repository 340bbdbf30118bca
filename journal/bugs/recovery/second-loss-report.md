# A restored cluster got no loss report for its own backup

## Found

An independent test of the restore tools lost a ledger again before the first backup of the restored cluster. The report
was refused, so no write since the restore could be repeated.

## Cause

The report required the backup's cluster ID.

## Fix

It also accepts a cluster whose `restored-from.json` names the backup. Its journals continue the backup's, and hold the
writes of the first `cluster reapply` under their IDs.

## Cost

None.

## Tests

`TestRestoredClusterGetsLossReportForItsBackup`.
