# An import took ordinary text for due dates, and missed due dates in text

**Found by** an independent test of the fix for [unknown spellings](import-unknown-spellings.md), which caused the refusals.

**Symptom.** `2/10 net 30`, `100231`, `2/3` or `Rent Q1 2027` in an unused column stopped the import. `15 März`, `due 20270915` and
`due by 15 September` did not, so their debts were due at once.

**Cause.** Any text between two or three numbers counted as a separator or as a month. Long text with one number was skipped for speed,
and a date in text counted only in a column of mostly dates.

**Fix.** A date consists of whole words, and the [context that it needs](../../../docs/reference/cli.md) depends on its form alone. One future date in text
stops the import. Month names come from a list; an unknown word is a month only in a cell that has just a day, that word and a year.

| Rejected | Why |
|---|---|
| Any word beside a number as a month | `15 März` has the form of `12 boxes`. |
| Any day and month in text | `Delivered 15 December` is an ordinary description. |
| The header alone | Its words are in any language, and a note can hold a due date. |

**Cannot be detected from one file:** `15/09` or `270915` under a header that names no date. They are also an instalment and an order
number. Two older test cases that refused them under `Other` now have such a header.

**Cost.** One description with a complete future date, such as `Licence until 31.12.2027`, needs `--column value_date=`.

**Tests.** `TestUnusedTextWithoutADueDateLoads`, `TestDueDateInUnusedTextIsRefused`.
