# A signed statement lost credits, and an unsigned one deposited debits

**Found by** an independent test of imports.

**Symptom.** `--skip credit-notes` left out a positive row with the text `Lastschrift` or the bank `DB`, although the amounts had signs. Without signs, `Direct debit`, `ACH_DEBIT` and `Paid out` were deposited, even under the header `Debit/Credit`.

**Cause.** A label overruled the sign. Labels matched only as whole cells, and the header was not read.

**Fix.** Beside signed amounts, a debit label on a positive one is refused as ambiguous, which `--skip` does not cover. Without signs, so is a text with a debit word, and an unknown text under a header that names a direction.

**Regressions of the first fix**, found by a second independent test. `Direct debit Telco` or `Debit card refund` in a description refused a statement with a complete `Debit/Credit` column, because the first column's doubt preceded the label. The advised `--disable-check debits` then deposited every debit. The header `Member's deposit reference` counted as S(oll) and "deposit", because any non-letter separated the labels.

Now a definite debit in any column comes first, and no flag deposits it. A credit label in a column of directions overrides free text. A header's labels need `/`, `-` or `|` between them, or must be the whole header. `Received` is a credit, and the verb `soll` in a text is no debit.

**Regressions of that repair**, found by a third test. The running balance's `Dr/Cr`, or a constant column such as `Status` = `C`, overrode a debit's label, and the debit was deposited. Now only a column of directions that names no balance overrides anything,
and never another column of labels or an exact word such as `Withdrawal`, unless that column's header names a balance: a disagreement is refused. Each rule for this has exposed another layout, and a flag that names the column of directions would end that.

**Cost.** A file of credits with "direct debit" in an ignored column, and no header that names a direction, needs `--disable-check debits`. A column in which `Debit` means something else must be deleted. Time was not measured: each ignored cell gets a few more pattern matches.

**Test.** `TestDebitLabelOfAPositiveSignedAmountIsNotSkipped`, `TestUnsignedDebitWithALongOrUnknownLabelIsRefused`, `TestColumnOfDirectionsOverridesFreeText`, `TestNoFlagDepositsADefiniteDebit`, `TestOrdinaryHeadersAndTextsMarkNoDebit`, `TestDirectionOfTheBalanceIsNotTheRows`, `TestNoOtherColumnHidesADebit`.

## Still open

An unsigned debit passes if no rule knows its label or its header, or if a text such as `ACH_DEBIT` stands beside a balance's sign under a plain `Dr/Cr`. Only `--expect-total` then refuses the file.

A fourth test, of 22 files on the finished code, showed that the overriding has made some files worse than at efb171ab. Beside a balance's `Dr/Cr` or a card's type `Credit`, a debit is deposited if its label is `DEB`, `DR` or `Lastschrift`
among booking types, or `Debit` under a header such as `Balance impact`. That build refused or skipped those rows. In both builds, a credit is skipped if the balance's sign is `DR`.
No further repair was made, because each of the last three had exposed another layout.

**Tests.** `TestKnownIssueDebitWithoutAKnownLabelIsRefused`, `TestKnownIssueCreditOfAnOverdrawnAccountIsNotSkipped`.
