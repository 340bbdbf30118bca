# An import missed `15/09` and months in other languages

**Found by** an independent test of [an earlier fix](bug-import-misreads-files.md), which had narrowed the search for dates in unused columns.

**Symptom.** Under a header without a date word, `15/09`, `15 Eyl 27` and `15 Eylül 2027 Çarşamba` did not stop an import, so their debts were due at once.

**Cause.** The first two forms counted only after a word such as `due`. An unknown month with a four-digit year counted only as the whole cell.

**Fix.** A whole cell `N/M` counts unless it may be an instalment: N is at most M, and neither has a leading zero. Any word of three letters or more
between a day and a year may be a month: anywhere if the year has four digits, and otherwise as the whole cell. After a date word or under
such a header, `15EYL27` and `Eyl 15, 2027` count too, and `15 / 09 / 2027` counts anywhere.

**Cost.** `24/7`, `01/12`, `10 boxes 28` and `Rent 12 months 2027` need `--column value_date=`.

**Still open.** Without a date word in the cell or its header, these load: `9/15` (like an instalment), `270915` (an order number),
`15 Eyl 27 Çar` (`10 boxes 28 kg`), `15EYL27` (a part number), `Eyl 15, 2027` (`Week 12 2027`) and `2027. szept. 15., szerda`
(`2027 batch 15 paper`). Refusing these forms would refuse those ordinary cells too.

**Tests.** `TestDueDateInAnUnknownSpellingIsNotMissed`, and the expected failure `TestKnownIssueDueDateInTheFormOfOtherDataIsRefused`.

An independent test found that `1ro de septiembre de 2027` and `15e september 2027` also loaded, since the rule for several words was narrowed
to let ordinary text through. A complete date now also counts without its affix: an ordinal suffix before a known month, a weekday of a
known language (`Mer 15/09/27`), or the labels in `15 tháng 11, 2027`. The rule only appends readings, so it hides no other date.
It also refuses `Dim 10/12/30`. A first attempt took any letters for a suffix, and refused `Rent flat 5E September 2027`; so a suffix of
one letter counts only at the start of the cell or after a date word. The test is `TestDueDateWithAnAffixIsRefused`.
