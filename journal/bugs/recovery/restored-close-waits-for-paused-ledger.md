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

## What remained with `reapply`

The log archive has replaced `reapply`, so no lost write can arrive later, and the close now continues at the first resumption.

`TestKnownIssueCloseInBackupEndsWithoutALossReportWhileOneLedgerStaysPaused` shows the wait without a report. No closer can end it by itself.
That test and `TestCloseInBackupIncludesWritesThatAreReappliedHoursAfterAResumption` have the same inputs for three hours, or any other interval.
The first then expects a closed day. In the second, a lost deposit of that day arrives, and a closed day cannot take it.

**Attempt.** A closer that continued once any ledger was resumed passed the first test. In the second it sealed a statement without the deposit, and
paid a debt that the lost close had left unpaid. It also failed five older tests of restores.

So only the operator can say that no `reapply` follows, and does that by resuming every ledger. A command that says so and leaves a ledger paused was not built.
