# A loss report lacked the lost ledger's settled legs

## Found

A review of the project's own records: `legs.csv` had only the legs of the ledgers that survive.

## Cause

The report read no shard.

## Fix

For an unread ledger it also lists the legs of the cycles that a shard has admitted after its snapshot and has settled.
It names a shard that it cannot read.

## What no fix can restore

A restore still undoes those cycles and loses that ledger's other writes (`TestKnownIssueRestoreKeepsWritesOfLostLedger`).

- A write on one ledger is stored by that group alone. Two executions that differ only in the amount of one deposit leave the same
  backup and the same survivors once its disks are gone, so any restore is wrong for one of them. A copy in another group would
  only be a further replica, which can be lost too.
- A later cycle may have spent that deposit. Repeating its leg would overdraw the account or create money, and keeping only its
  other legs would split it. Its receipts may have funded any later cycle, on any ledger.

## Cost

Such a leg has the time of the cycle's outcome, and no obligation ID if the shard has none. The report keeps 40 bytes
for each leg in memory.

## Tests

`TestLossReportListsSettledLegsOfLostLedger`.

## Follow-up

At first those legs were in `legs.csv`. An independent check, which compares that file with the surviving ledgers,
then failed, as any program written for 0.3.0 would. They are now in `unread/legs.csv`, with a count of their own.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
