# A signed statement lost credits, and an unsigned one deposited debits

**Found by** an independent test of imports.

**Symptom.** `--skip credit-notes` left out a positive row with the text `Lastschrift` or the bank `DB`, although the amounts had signs. Without signs, `Direct debit`, `ACH_DEBIT` and `Paid out` were deposited, even under the header `Debit/Credit`.

**Cause.** A label overruled the sign. Labels matched only as whole cells, and the header was not read.

**Fix.** Beside signed amounts, a debit label on a positive one is refused as ambiguous, which `--skip` does not cover. Without signs, so is a text with a debit word, and an unknown text under a header that names a direction.

**Cost.** A file of credits with "direct debit" in an ignored column needs `--disable-check debits`. Unknown labels under an unknown header still pass.

**Test.** `TestDebitLabelOfAPositiveSignedAmountIsNotSkipped`, `TestUnsignedDebitWithALongOrUnknownLabelIsRefused`.
