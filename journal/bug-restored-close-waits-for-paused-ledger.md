# A close in a backup waited for every ledger to be resumed

## Found

The review of an earlier fix. A backup held a close before its cut-off, and no loss file had that cut-off. While one restored ledger
stayed paused, no day closed.

## Cause

Such a day waits while any ledger is paused, because `cluster reapply` may still repeat its cut-off. Nothing told the closers that the
command had run.

## Fix

A run that has found every ledger of its report ends with `end_reapplication`. The day then continues once any ledger is resumed. With
`--pay-due` it first waits 10 s, so that one `ledger resume all` leaves no ledger out of the payments.

Not built: continuing at the first resumption without that command. An operator who resumed one ledger early would move the others' lost
writes into the next day.

## Cost

A command and a field of version 5. A restored cluster without a loss report still waits until every ledger is resumed.

## Tests

`TestCloseInBackupEndsWhileOneLedgerStaysPaused`, `TestCloseInBackupPaysOnLedgersThatAreResumedTogether`,
`TestReapplyLetsCloseInBackupEndWhileOneLedgerStaysPaused`.

## Still open

`TestKnownIssueCloseInBackupEndsWithoutALossReportWhileOneLedgerStaysPaused` shows the wait without a report. The ledgers' state equals that
of a cluster whose `reapply` is yet to come, so the operator must tell them apart. Not tried: let `cluster reapply` without a report send
only `end_reapplication`.
