# After a restore, a ledger without a repeated cut-off stopped every close

## Found

An independent test of the close of day left the lost ledger paused and resumed the others. No day closed, and cycles
could spend no new funds. An independent test of an old backup let a cut-off expire on one ledger between two reads of
the report; that ledger then refused the date for good.

## Cause

`cluster reapply` repeated only the cut-offs in each ledger's own file. The payments of a close also waited for a
restored ledger until it was resumed.

## Fix

The command gives every ledger the cut-offs of the other files that cover it: before its writes if it has a later one,
and after them otherwise. From version 4 on `--pay-due` skips a restored ledger, like any that an operator has paused.

## Cost

Those days close before the lost ledger is reconciled, so the writes that an operator repeats there by hand fall in the
open day.

## Tests

`TestDaysCloseWhileLostLedgerStaysPaused`, `TestDaysCloseAfterOneLedgerHasLostItsFirstCutOff` and
`TestCloseSkipsRestoredLedger`.
