# A statement's debits were deposited, and its credits skipped

**Found by** users' reports, and an independent test of the vault and imports.

**Symptom.** Unsigned debits were deposited once their column was ignored. `--skip credit-notes` left out each `Gutschrift`.

**Cause.** Deposits had the rules of invoices, where that word is a credit note.

**Fix.** `rejectDebit` has a statement's own labels. A single letter counts only in a column that has nothing but directions.

**Test.** `TestOnlyTheCreditsOfABankStatementAreDeposits`.
