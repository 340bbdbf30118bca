# An import missed dates with several words or combining marks

**Found by** an independent test of the import.

**Symptom.** A file with `15 de septiembre del 2027`, `1º de setembro de 2027`, `15 กันยายน 2027` or a decomposed `15 März 2027` in an unused
column loaded, and its debt was due at once.

**Cause.** The patterns allowed one word between the day and the year, apart from a list of ignored words. A combining mark ended a word.

**Fix.** Any one to four words between a day and a year from 2000 to 2099 may be a date, anywhere in a cell. The month is the last known name
among them, or else December. This rule only adds readings, so it hides no other date. Cells and headers are compared in NFC, and a mark counts as a letter.

**Cost.** `2 tickets for Expo 2027` was refused, until the rule was [restricted](import-refuses-descriptions.md).

`15 tháng 11, 2027` has a third number, and needed [another rule](import-misses-short-dates.md).

**Test.** `TestDueDateWithSeveralWordsOrCombiningMarksIsRefused`.
