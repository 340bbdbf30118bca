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
and `1.234` from 3 on. Everything else is refused, and `--decimal-mark` answers it. Dates such as `02/04/2027` take their
order from the column in the same way, and are refused only if one reading is in the future.

The proof may come after the cell, and the input may be a pipe, so the file is held in memory and surveyed in a second pass
when the first ambiguous cell needs it. Loading 1 million clean rows took 2.65 µs a row before and 2.86 µs after (one run
each, on a loaded machine).

## Shifted cells

Refusing every row longer than the header would also refuse exports that end each row with a separator. Such a row is refused
only if a value may have moved: the amount and the next cell join into a number, or text follows the last required column.
A split row that is not too long is caught only when other rows are shorter than the header. If none is, it cannot be told from a
numeric neighbour such as a tax column, and the summary's list of unused columns is the only sign.

## Left refused

Scientific notation (a spreadsheet may have dropped digits), spreadsheet serial dates (two epochs), currency symbols (`$` names
several currencies) and bare carriage returns. A totals row is refused and not skipped, because a debt that lacks its
parties looks the same.
