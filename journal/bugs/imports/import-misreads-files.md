# An import posted what its file did not mean

**Found by** independent tests of the command line and its files, and in the project's own records. Each case exited 0.

| Symptom | Cause | Rule now |
|---|---|---|
| The VAT was posted as the amount, after an unquoted `Bolts, nuts` | A long row passed if its surplus cells were empty | Where free text precedes a used column, all rows must have one length. Equally long rows must be several, with no unquoted separator before a space |
| `1,250` before an omitted order number was 1.00 | Another row's number vouched for the second cell | No row vouches for another, except for `at_ms` |
| A cut-off last row posted 12.00 for 12,500.00 | Any short row passed | A short last row needs a line ending, unless all rows are as short |
| Subtotals that repeat the supplier, and positive credit notes, were debts | Labels were tested only on invalid rows, or under `--skip` | They are tested on every row |
| `1.23457E+11` posted a debt again | An ID was any text | It is refused |
| A fence on a name's line, or `Page 1 of 1`, became a member | The same | They are refused |

Refusing every file with rows of different lengths was rejected: it also refuses hand-typed files that leave out an empty
last note, where a shift would move text into a typed column and so is caught anyway.

An independent test of the fix found two regressions. Any text that ended in "sum" made a row a total, which `--skip totals`
then left out: now only a label alone or with one of the row's parties is one, and a doubtful ID is refused and never skipped.
And rows of equal length were trusted before `at_ms` even if every one could be split.

**Cannot be detected from one file:** a row that both has an unquoted separator and omits its last cell, if the shifted values are
valid and all other rows are whole; a cut inside the last cell of the last row; IDs that have lost leading zeros. Each is
byte for byte a valid file with another meaning, as is one with a subtotal under an invoice's ID, or with `Net 30` and no invoice date.
`TestKnownIssueFaultThatLeavesAValidFileIsRefused` shows three of them.

Labels are recognised from a short list. A subtotal with another label is [found by its amount](import-unknown-spellings.md).

**Cost.** An invoice whose ID is like `TOTAL 4711` must be renamed. `5,250` under `amount,tax` must now be written `5.00,250`; two older test cases that accepted this were changed.

**Tests.** `TestRowThatIsNoDebtAsWrittenIsRefused`, `TestFenceAndFooterAreNoMembers`.
