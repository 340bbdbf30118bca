# An import took ordinary words for months

**Found by** an independent test of [the previous fix](bug-import-misses-short-dates.md).

**Symptom.** A file with `Flat 12 rent 2027`, `Week 2 wages 2027` or `10 Net 30` in an unused column was refused for a future date.

**Cause.** Any word of three letters or more between two numbers counted as a month.

**Fix.** The word must be in `month_names.txt`, whatever its case and diacritics. That has Roman numerals, and the names and abbreviations
of 59 languages from Unicode CLDR 48 (through `Intl.DateTimeFormat`) and glibc's locales, plus the Finnish ones such as `syysk`.
Any word still counts after a date word, under such a header, and in a whole cell of a day, a word and a four-digit year.

**Rejected.** The names of 143 CLDR locales include `gas`, `any`, `now` and `see`. Requiring a name in every whole cell would miss `15 Setpember 2027`.

**Cost.** Without a date word, a month that is misspelt or in another language is missed within text, after its year, or with a two-digit year.
The whole cell `12 months 2027` is still refused, and so is `Phone 15 Pro 2027`, because `pro` is a Czech month.

**Tests.** `TestOrdinaryWordBetweenNumbersIsNoMonth` and `TestDueDateWithAForeignOrMisspeltMonthIsRefused`.
