# A debit with a longer label was deposited

**Found by** an independent test of the fix for a statement's debits. A column with `Credit`, `Credit` and `Direct Debit` deposited all three rows.

**Cause.** An unknown value among directions was in doubt only if it had at most three letters.

**Fix.** Any unknown value there is refused, unless the amounts are signed and so give the direction.

**Cost** (from the code, not measured). A file with unsigned amounts and another code in that column is refused.

**Test.** `TestUnknownLabelInAColumnOfDirectionsDepositsNoDebit`.
