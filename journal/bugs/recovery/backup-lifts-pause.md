# A backup ended an operator's leased pause

## Found

An independent test of the restore tools paused a ledger for an hour and took a backup, after which a cycle settled
there. A test of the close showed the reverse: `--pay-due` took that pause for a backup, waited for its end, and paid
the new debts of the other ledgers meanwhile.

## Cause

A ledger had one lease, for the backup and for the operator.

## Fix

The backup marks its requests with `for_backup`. From version 4 on a ledger keeps both leases, and resumes when both
have ended. A close waits only if the backup's is the only pause, and skips the ledger otherwise.

## Cost

A field in the API, the command and the snapshot, and a replicated rule of version 4.

## Tests

`TestBackupAndOperatorKeepSeparateLeases`, `TestBackupKeepsOperatorLease`, `TestCloseSkipsLedgerWithOperatorLease` and
`TestCloseWaitsForBackupLease`.

## Follow-up

An independent test of this fix ran a close during a backup by the tool of 0.3.0, which sends no `for_backup`: the close
skipped the ledger and paid nothing. The ledger now also knows that tool's request IDs
(`TestCloseWaitsForBackupOfEarlierRelease`).
