# An added ledger inherited a cap from another currency

## Found

A review of the project's own records: a cap of 10.00 USD became 10 JPY on the first ledger in yen, and a cap of 1,000
JPY would become 1,000.00 USD.

## Cause

Without an earlier ledger in its currency, an added ledger took the face value of the other caps.

## Fix

Cervane has no exchange rates, so no amount is carried over. A member that is capped on all ledgers gets the least cap,
one minor unit, until an operator sets one.

## Rejected

Inheriting no cap would lift a risk control without an operator.

## Cost

Until then that member funds no cycle in the new currency.

## Tests

`TestAddedLedgersInheritControls`.

## Follow-up

An independent test found that the finder spent that cap, and paid a debt in cycles of 1 JPY. It now takes a cap of one
minor unit for no funds (`TestLeastCapFundsNoCycle`).
