# A ledger that failed during the cut-off stopped the other ledgers' cycles

## Found

An independent test of the close of day killed a ledger after another had its cut-off. Cycles on the healthy ledgers
were refused with `DEADLINE_EXCEEDED` for the whole outage.

## Cause

A ledger with a cut-off keeps later funds from that day's cycles. The shards got the next date only after the last cut-
off, and a closer did nothing while a ledger was down.

## Fix

From version 4 on a ledger refuses the legs of a later date while a day is `BEGUN`, so the shards need not wait for it.
Each cut-off records whether every ledger had begun the day under that rule. If so, or if the day is fenced, a closer
that cannot read every ledger cuts off the others and raises the shards' dates.

## Cost

A replicated rule of version 4. Cycles are still refused until the closer's calls to the failed ledger have timed out.

## Tests

`TestNewFundsSettleAfterLedgerFailsAtCutOff` and `TestShardKeepsItsDateIfFailedLedgerHasNotBegun`.
