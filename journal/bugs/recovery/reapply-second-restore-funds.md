# After a second restore, cycles spent a withdrawal's funds again

## Found

An independent test of the [funds holds](reapply-funds-spent-first.md).
The first restore held a later debt of which cycles had paid 10 of 100. The second did not, and cycles paid all of it.

## Cause

The first restore applied the withdrawal in its second run, so the second report has it after the debt's post.

## Fix

A debt that the report holds for its debtor's debits, at the first rejected one, counts as posted later.

## Test

`TestSecondRestoreHoldsTheDebtsThatTheFirstHeld`.
