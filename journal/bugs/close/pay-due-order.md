# The close paid a debtor's newer debt before its older one

## Found

An independent test of the close of day posted a receipt between two debts of a member without cash. `--pay-due` paid
the newer debt in full and the older one not at all.

## Cause

A pass of the plan walked all debts once, so a receipt in mid-pass funded the debts after it. The ledger did not check
the order, so a withdrawal between the plan and a payment had the same effect.

## Fix

A pass skips a debtor's other debts once one stays unpaid. Each planned payment also names the debtor's next older debt.
From version 4 on the ledger skips a debtor whose older debt can still be paid, and reports it; the closer drops that
debtor's other payments and plans again, up to four times.

## Rejected

The ledger cannot find a debtor's oldest debt by itself without a scan: it orders debts by pair.
Version 6 [makes that scan](pay-due-released-debt.md#debts-that-no-plan-lists).

## Cost

A replicated rule of version 4. A long chain of debts may need more of the 16 passes. Each further plan reads the
ledger's open state again.

## Tests

`TestCloseSpendsReceiptOnOldestDebt` and `TestClosePaysOldestDebtAfterConcurrentWithdrawal`.
