# Every column of an input file is recognised, mapped or ignored

## Problem

An import dropped the columns that it did not know, so it had to guess whether one of them mattered. Eleven fixes taught it to
find due dates and payment terms in unused columns (573 lines; see `bugs/imports`). It still missed `9/15`, `N30` and Unix
timestamps, which made debts due at once, and it refused `Flat 12 rent 2027`. Real payables files showed three more faults:
equal lines of one invoice were dropped as repetitions, IDs saved as `70411.0` posted every debt again, and a whole amount before
a numeric column could not be loaded with any flag.

## Options

| Option | Verdict |
|---|---|
| More spellings | Each of the eleven fixes left a miss or added a false refusal. |
| Refuse unknown columns, and nothing else | `--ignore Terms` would make the debts due at once without saying so. |
| Also require `--due` if columns are ignored and the file has no value dates | Chosen. It was once rejected because it "refuses every file with a note". That was a wrong guess about the cost: the error prints the command, and a mapping stores it. |

The searches for dates, payment terms, currencies and debtors in unused columns are deleted. The printed command maps a column
whose first value is a currency, which is only a proposal. Two tests of labels still read ignored cells (`Credit note`, and
`Subtotal` in a file without IDs). Deleting them would post a credit note as a debt, and they only refuse or list a row.

A mapping stores `--due now` but no date, which would make the next file's debts due early. A position such as `#7` selects only
a column without a usable header, or a stored position would hide a new column.

## Repeated IDs

Comparing whole rows is not enough: in a municipality's published payables, 180 of 206 dropped invoice lines were equal in every
cell. Refusing every repetition would break files in the product's own format, where `id` identifies a debt and a concatenated
file is ordinary. So a repetition is skipped by default only if `id` is not mapped and no column is ignored. Every skipped row is
listed, and `--repeated-ids sum` loads a file of invoice lines.

## Checks with an override

Each check that can refuse a valid file has a name for `--disable-check`. An override for single rows was rejected: one public
file of 10,324 deliveries had 1,973 false refusals. Trusting a file because many of its rows are whole was rejected too, since a
typed file with one `1,250` before an omitted cell looks the same. The amount check now passes a row only if a split would put
text into a column that is numeric in every row. The total of a single row must name a party, so two equal invoices load.

Lost leading zeros cannot be seen in one file, but the ledger knows the earlier import; see [id-spellings.md](id-spellings.md).

## Damage that leaves a valid file

A cut inside the last cell, a subtotal with an invoice's ID, and a shifted row that omits its last cell are byte for byte valid
files with another meaning.

| Option | Verdict |
|---|---|
| Require `--expect-total` always | Every scheduled import stops at the upgrade. A source without a total gets the waiver for good, or a total computed from the damaged file. |
| Refuse every last row without a line ending | Many programs write such files, and `20.50` cannot be a cut amount. |
| **Require the total for a file that has the second reading** | Chosen. The error names the row and both ways out. |

`net` and `replay` at first lacked these checks, and planned with a cut amount or balance. They have them now: `TestNetRefusesACutOrShiftedFile`.

## Still open

Damage without one of those three marks passes, such as the total of several creditors' rows under an ordinary ID.
