# An import missed complete dates beside punctuation

**Found by** an independent test of [an earlier fix](import-misreads-files.md), which had narrowed the search for dates in unused columns.

**Symptom.** `2028-08-15Z`, `'15/08/2028`, a range of dates and `15/ago/28` did not stop an import, so their debts were due at once.

**Cause.** A date had to be a word of its own, and only eight punctuation marks ended a word. Several abbreviations of months and headers were unknown.

**Fix.** Every punctuation mark and symbol but `.`, `/` and the dashes ends a word. A time zone, the end of a range or a script without spaces may follow a
date. A date with a two-digit year counts at the start of a cell, whatever follows. The lists of months, weekdays and headers are longer.

**Cost.** `Order #2028-08-15` and `10-12-30 fertilizer` now need `--column value_date=`.

**Test.** `TestCompleteDateWithAnyAdjacentCharacterIsRefused`.
