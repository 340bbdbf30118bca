# An import takes ordinary words for months

**Found by** an independent test of [the previous fix](import-misses-short-dates.md).

**Symptom.** A file with `Flat 12 rent 2027`, `Week 2 wages 2027` or `10 Net 30` in an unused column was refused for a future date.

**Cause.** Any word of three letters or more between two numbers counts as a month.

**Failed attempt.** Commit 4a005ccc required the word to be in a list of the month names and abbreviations of 59 languages, from Unicode CLDR
and glibc. An independent test then loaded `15. studenog 2027`, `15-Agt-27` and `15 Σεπτ 27`, and a close paid those debts months early.
It found over a dozen more missing spellings. No list is complete, and that of 143 locales already has `gas`, `any` and `now`. The commit is reverted,
because an early payment is worse than a refusal that names its workaround.

**Fix.** Only a whole cell of payment terms such as `10 Net 30` is exempt.

**Still open.** The other cells need `--column value_date=`.

**Tests.** `TestNetPaymentTermsAreNoDate`, `TestDueDateWithAForeignOrMisspeltMonthIsRefused`, and the expected failure
`TestKnownIssueOrdinaryWordBetweenNumbersIsNoMonth`.
