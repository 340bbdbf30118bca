# An import posted euros as dollars

**Found by** an independent test of the command line and its files.

**Symptom.** Amounts under `NET EUR`, `Amount (£)` or `amount_eur` were posted on a USD ledger at face value. So was a `€` in a
column of `$`, and `Amount (USD)` as yen beside a currency column.

**Cause.** The header's pattern found only a separate upper-case code, was skipped beside a currency column, and `$` was no currency.

**Fix.** The header is split into words and symbols. Every currency that it or the row names must be the ledger's, by code or symbol.

An independent test of the fix added `C$` and `RMB`. A currency's name in words is recognised only from a short list.

**Cost.** A header word that is also a code, such as `all`, needs `--column currency=`.

**Test.** `TestCurrencyOfTheAmountColumnMustBeTheLedgers`.
