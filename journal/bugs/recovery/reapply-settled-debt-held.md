# A debt that a reapplied payment settled stayed held

## Found

An independent test of the [funds holds](reapply-funds-spent-first.md).
The settled debt kept `held_by_debtor=true`. Balances were correct.

## Cause

Releases followed the writes, and a settled debt accepts none.

## Fix

A release precedes such a payment, at the cost of one command. The ledger ignores it for a debtor's own hold.

## Test

`TestSecondRestoreHoldsTheDebtsThatTheFirstHeld`.
