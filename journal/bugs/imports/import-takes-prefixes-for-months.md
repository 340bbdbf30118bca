# An import took `Main` and `pcs` for months

**Found** by an independent test of the [rule for date phrases](import-misses-short-dates.md#phrases-and-payment-terms), before its release.

**Symptom.** An unused cell such as `12 Main St Jan 2027`, `Qtr 1, 2027` or `10 pcs 30 EUR` refused the whole file.

**Cause.** The month could be any word after a preposition, any word with a month's first three letters or, in three formats, any three letters.

**Fix.** Each of those forms needs a whole word from a list of months, and only listed words may separate it from the year.

**Cost.** These forms are [missed](import-misses-short-dates.md#still-open) in a language that no list has, as they were before that rule.

**Test.** `TestDatePhraseWithUnknownWordsIsRefused`.
