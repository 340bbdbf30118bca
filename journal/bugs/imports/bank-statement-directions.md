# A statement's debits were deposited, and its credits skipped

**Found by** users' reports, and an independent test of the vault and imports.

**Symptom.** Unsigned debits were deposited once their column was ignored. `--skip credit-notes` left out each `Gutschrift`.

**Cause.** Deposits had the rules of invoices, where that word is a credit note.

**Fix.** `rejectDebit` has a statement's own labels. A code such as `D` is a debit in a column that mostly has directions. Elsewhere it is refused as ambiguous,
unless the amounts have signs, and so is an unknown code among directions.

**What failed.** The first fix read codes only in a column of nothing but directions. A second independent test added a totals row, and every debit was deposited.

**Cost.** An ignored column of other codes, such as sizes with an `S`, needs `--disable-check debits`. Labels that are all unknown still pass.

**Tests.** `TestOnlyTheCreditsOfABankStatementAreDeposits` and `TestUnknownLabelInAColumnOfDirectionsDepositsNoDebit`.
