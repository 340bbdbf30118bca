# The documented restore paid a cancelled debt

## Found

An independent test of the restore tools showed two ways. A cancellation was held back behind a payment that an undone
cycle had funded; `ledger resume`, which that payment needs, let the finder net the whole debt. And a ledger that was
added again after the restore was not paused, so the finder netted a debt between the batch with its post and the one
with its cancellation.

## Cause

`cluster reapply` assumed that no cycle runs until all of its writes are applied.

## Fix

If a cancellation, an amendment or a hold is not sent, the command holds that debt in the debtor's name. The run that
applies the write releases the hold. No write is sent to a running ledger: one that
was added after the backup is paused like the others, and one that the operator has resumed gets a leased pause for the
run.

## Rejected

Sending the cancellation at once, as an amendment to the sum of the rejected payments, lets a cycle take that sum, and
the confirmed payment is then rejected for good. A hold in the creditor's name is a dispute, which would reject the
debtor's cancellation.

## Cost

A held debt stays out of netting until a later run, or until its debtor or an operator releases it. A run refuses cycles on the ledgers that it writes to, and if it
fails, they stay paused for 24 hours or until they are resumed.

## Tests

`TestReapplyHoldsDebtUntilItsRestrictionApplies` and `TestReapplyPausesLedgerThatWasAddedAfterRestore`.

## Follow-up

An independent test of this fix found three faults. A run released a hold that the debtor had repeated meanwhile, and
after a second restore it did not find its own hold, because it knew that only by a request ID. The ledger now records
which write a hold awaits, forgets that at the debtor's next hold or release, and ends only such a hold. That costs one
look-up of an ID for each hold of a debtor (`TestReapplyKeepsHoldThatDebtorHasRepeated`,
`TestReapplyReleasesItsHoldAfterSecondRestore`).

A ledger that was added again also ran until the next `cluster reapply`, so a schedule closed its day unpaid. `cluster
add` now pauses it first, if every ledger of a restored cluster is paused.

That at first counted leased pauses too, so a ledger that was added during one stayed paused. Only pauses without a
lease count now (`TestLedgerAddedDuringLeasedPauseIsNotPaused`).
