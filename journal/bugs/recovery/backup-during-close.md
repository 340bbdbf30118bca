# A backup during a close restored to statements with paid debts as unpaid

## Found

An independent test of the close of day took a backup while `--pay-due` paid 30,000 debts. After the restore and
`cluster reapply`, the final statements listed 6,000 of them as unpaid.

## Cause

A closer waited for the repeated cut-offs only of a day that `cluster reapply` had created. It cut off a day from the
backup in the middle of the repeated writes.

## Fix

A ledger that loads the snapshot of another cluster marks each day before its fence as reapplied. The mark changes no
entry's result, so it also covers backups of 0.3.0.

## Cost

Such a day waits until its cut-off is repeated on every ledger, or until the ledgers are
[resumed](restored-close-waits-for-paused-ledger.md).

## Tests

`TestDayInBackupWaitsForItsRepeatedCutOff`.
