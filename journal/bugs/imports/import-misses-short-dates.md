# An import missed `15/09` and months in other languages

**Found by** an independent test of [an earlier fix](import-misreads-files.md), which had narrowed the search for dates in unused columns.

**Symptom.** Under a header without a date word, `15/09`, `15 Eyl 27` and `15 Eylül 2027 Çarşamba` did not stop an import, so their debts were due at once.

**Cause.** The first two forms counted only after a word such as `due`. An unknown month with a four-digit year counted only as the whole cell.

**Fix.** A whole cell `N/M` counts unless it may be an instalment: N is at most M, and neither has a leading zero. Any word of three letters or more
between a day and a year may be a month: anywhere if the year has four digits, and otherwise as the whole cell. After a date word or under
such a header, `15EYL27` and `Eyl 15, 2027` count too, and `15 / 09 / 2027` counts anywhere.

**Cost.** `24/7`, `01/12`, `10 boxes 28` and `Rent 12 months 2027` need `--column value_date=`.

**Tests.** `TestDueDateInAnUnknownSpellingIsNotMissed`.

An independent test found that `1ro de septiembre de 2027` and `15e september 2027` also loaded, since the rule for several words was narrowed
to let ordinary text through. A complete date now also counts without its affix: an ordinal suffix before a known month, a weekday of a
known language (`Mer 15/09/27`), or the labels in `15 tháng 11, 2027`. The rule only appends readings, so it hides no other date.
It also refuses `Dim 10/12/30`. A first attempt took any letters for a suffix, and refused `Rent flat 5E September 2027`; so a suffix of
one letter counts only at the start of the cell or after a date word. The test is `TestDueDateWithAnAffixIsRefused`.

## Phrases and payment terms

Independent tests also loaded `15 de setembre del 2027`, `15 de septiembre del año 2027` and `1º de out. de 2027`, which no list of phrases had.
One rule now matches a day, a [listed month](import-takes-prefixes-for-months.md), up to three words such as `del`, and a year.
The formats of `15EYL27`, `15 Eyl 27 Çar`, `Eyl 15, 2027` and
`2027. szept. 15., szerda` count too. Test: `TestDatePhraseWithUnknownWordsIsRefused`.

An invoice of last week with `Net 30` was due at once as well. A row's payment term is now added to its unused dates, so that file is refused,
and one of overdue invoices loads. Test: `TestInvoiceWithinItsPaymentTermIsRefused`.

**Cost.** Without a [known invoice date](import-misses-payment-terms.md), an export date beside `Net 30` needs `--column value_date=`.

## Still open

`TestKnownIssueDueDateInTheFormOfOtherDataIsRefused` has two kinds of cells. `9/15` and `270915` are byte for byte an instalment and an
order number. The others differ from an ordinary cell that must load only by an unknown word: `Eylül 15, 2027` (`Week 12, 2027`),
`15 Eylül 27 Çar` (`10 boxes 28 kg`) and `15 de payares del 2027` (`3 de alquiler del 2027`). Only a list of months separates those, and
[the one that was tried](import-takes-words-for-months.md) was incomplete.
