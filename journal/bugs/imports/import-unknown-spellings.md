# An import missed dates and subtotals in spellings that it did not know

**Found by** an independent test of the clients.

**Symptom.** An unused column with `15 Sept 2027` did not stop the import, so its debts were due at once. Nor did
`15. März 2027`, `2027年9月15日`, `15-Sep` or `15092027`. A complete row with the ID `Sous-total bob` or `Balance` was posted as a
debt. Each import exited 0.

**Cause.** Both guards acted only on what a list recognised: the date layouts, and the words for a total. The search for
dates also ended after 100 other cells, and ignored a date that had no reading under `--date-order`.

**Fix.** Neither guard needs to know the spelling now.

- A cell that has the fields of a date counts as one, by a rule that was [narrowed later](import-ordinary-text-as-dates.md).
  Every cell is examined. `Sept` is also read.
- A row is refused if its amount is the sum of the adjacent rows of its parties, above or below, and its ID is more like a label
  than each of theirs: it has no digit, or it has a space. After a skipped credit note, any lower amount counts.

| Rejected | Why |
|---|---|
| Longer lists of months and labels | They are never complete. |
| Demanding `--column value_date=` for any unused column | It refuses every file with a note. |
| The sum alone | Three invoices of 100, 200 and 300, or two equal ones, are ordinary. |
| The form of the ID alone | `rent` beside `I-1` is ordinary. |

**Cannot be detected from one file:** a subtotal whose ID has the form of its neighbours', or that has no ID (`net` only); a due date as a
Unix timestamp, which is also a document number such as `1900000001`.

**Cost.** A past date of this year with a foreign month needs `--column value_date=`. A debt `rent` that equals the adjacent
invoices of its creditor must be moved. An import without a `value_date` takes up to 16 µs more for each unused cell with digits
(100,000 rows, one run on a busy machine).

**Tests.** `TestDueDateInAnUnknownSpellingIsNotMissed`, `TestSubtotalWithAnUnknownLabelIsRefused`.
