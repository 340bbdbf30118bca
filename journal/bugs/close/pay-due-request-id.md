# A debtor could make the close skip its debt

## Found

An independent test of members' access stored the IDs `close-1-CURSOR-SEQUENCE-0` for the next 5,000 cursors. The close
paid nothing, and reported the debt as unpaid.

## Cause

The close's payment has a predictable request ID in the debtor's scope, and its `ID_CONFLICT` was ignored.

## Fix

From version 4 on the ledger appends `-1`, `-2` and so on until the ID is unused.

## Rejected

Reserving the prefix would refuse IDs that 0.3.0 accepts, and would not remove those that are stored.

## Cost

A replicated rule of version 4, and one more look-up of an ID for each payment.

## Tests

`TestClosePaysDebtorThatHasUsedItsRequestIDs`.
