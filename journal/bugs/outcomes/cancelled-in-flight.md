# A statement lost the reference and the unpaid row of a debt that was cancelled in flight

## Found

An independent test of the close of day cancelled a partly paid debt while a cycle held another part, and that cycle was
refused. The final statement had the payment without its references, and no row for what the next day had paid.

## Cause

The statements took closed debts only from claimed legs and from direct changes. A leg that is released or refunded can
close a debt too.

## Fix

They read the allocations of every leg that ends.

## Cost

The close decodes those legs too.

## Tests

`TestDebtCancelledInFlightKeepsReferenceAndUnpaidRow`.
