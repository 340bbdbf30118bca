# The close of a past date paid debts of later dates

## Found

A review of the project's own records, confirmed on a cluster: closing yesterday with `--pay-due` paid a debt with
today's value date, and listed another as unpaid. A schedule that runs after midnight UTC did that every day.

## Cause

The plan, the ledger and the statements compared the due time only with the clock.

## Fix

All three use `swap.IsDueInClose`, which also requires a value date up to the closed date. The ledger does so from
version 4 on.

## Cost

A replicated rule of version 4. Days that are already closed keep their statements.

## Tests

`TestCloseOfPastDateLeavesOutLaterValueDates`.
