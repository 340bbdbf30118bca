# A file is read as meant, or refused

## Problem

The import exited 0 on a `currency` that was not the ledger's, on a future `value_date`, on `1,250.50` unquoted before an empty
last cell (posting 1.00), and on `3.000` beside `1.250,500` (posting 3). Each cell was read alone, and unknown columns
were dropped without a word. JSON had the same kind of fault: `protojson` reads `75.00` as the integer 75.

## Numbers with two readings

| Option | Verdict |
|---|---|
| Refuse every `1,234` | Safe, but no back-office file with whole thousands loads. |
| Read it as thousands whenever the currency has under 3 decimals | Turns a unit price of `1.234`, or `125.000` from a three-decimal export, into 1,000 times the debt. |
| Ask the column, then the currency and the cell separator | Chosen. |

Any unambiguous cell of the column (`0,5`, `1.250,500`, `1,234,567`) proves the mark. Without one, a currency with no decimals
means thousands; and a comma-separated file comes from a decimal-point locale, which settles `125,000` under 3 decimals
and `1.234` from 3 on. Everything else is refused, and `--decimal-mark` answers it.

The proof may come after the cell, and the input may be a pipe, so the file is held in memory and surveyed in a second pass
when the first ambiguous cell needs it. Loading 1 million clean rows took 2.65 µs a row before and 2.86 µs after (one run
each, on a loaded machine).

## Shifted cells

Refusing every row longer than the header would also refuse exports that end each row with a separator. Such a row is refused
only if a value may have moved: the amount and the next cell join into a number, or text follows the last required column.

A split row of the header's length was at first caught only when other rows were shorter. That was a wrong guess about where the
doubt lies: `1,250.50` under `amount,note` posted 1.00. The burden is now reversed. Two cells that join into an amount are refused
unless no row is short, the second column has no text, and another row has the same shape (which of the two cells has a point)
and cannot join. "Any number in that column" was too weak: one invoice number `4711` would vouch for `250.50`. `at_ms` and `ledger`
need no proof for an integer. The cost is that `100,30` under `amount,terms` needs `--decimal-mark point`.

Not detected: `1,250` before a column of integers beside integer amounts, and `Acme, Inc` before an omitted last cell. The
second is caught only because the import needs `Acme` to be a member.

## Dates

An ambiguous date in the past was stored as no date, since the debt was due either way. But the date is part of the debt's
identity, so the same row conflicted once a later row proved the order. Two-digit years were never read first, so `28/03/01` was
paid at once as 2001.

Each numeric date now has a set of possible orders, and the file's order is the intersection over dates of one spelling. An order
is possible if the fields are in range, not if the date exists: otherwise the typo `31/02/27` would prove year-first for the file.
`10-MAR-27` stays day-first, as spreadsheets write it. Serial numbers count from 1900. Under the 1904 system they would read four
years early and be paid at once, so one that is over three years old is refused.

## Columns under other names

A list of translations of "currency" would never be complete, so an unused column is judged by its values. Requiring every value
to be a code would let one `n/a` post yen as dollars; half is enough. An unused column with a future date is not adopted, because
it may be a delivery date, but it stops the import until a flag decides.

## Dry run

| Option | Verdict |
|---|---|
| Look up the creditors from the client | A participant cannot list members, and it misses reused IDs and suspensions. |
| A `validate_only` field on the post | A gateway of the previous version would ignore it and post. |
| A method that queries the registry and the ledgers | Chosen. |

## Amended value dates

A repeated post is compared with what was posted, so an export must stay a duplicate after its date is amended. The posted date
follows the encoded attributes of only those obligations; a field in the record would cost every open obligation 4 bytes.

## Left refused

[Scientific notation](../bugs/imports/import-refuses-ordinary-forms.md) that ends above the minor unit (a spreadsheet may have dropped digits) and currency
symbols (`$` names several currencies). A totals row is skipped only on request, and listed, because a debt that lacks its parties looks the same.
