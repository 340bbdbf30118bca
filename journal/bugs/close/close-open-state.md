# A close read every open debt in one answer

## Found

An independent test at high volume. With 25 million open debts, a close took 17 GB in the gateway, timed out once and stalled other calls.

## Cause

The statements need the debts, the accounts and the journal as of one cursor, so they were read in one query. The gateway held its
bytes, a message for each debt, and another for each unpaid one.

## Fix

The close reads the ordinary lists, 10,000 items or 3 MiB a page, and keeps 56 bytes and the texts of each debt. It then applies the
journal's records since the first page to those debts, and takes each balance back from its own page's cursor. The statements are thus
those of the last page's cursor, which the audit relies on. The read renews the day's lease. The plan of `--pay-due` uses the same pages.

With 5 million open debts on one ledger, a close with `--pay-due` took 22 s and 991 MiB in the gateway, instead of 28 s and 3,380 MiB. That is one
run each, and both listed the same unpaid debts.

The memory still grows with the open debts, because the archive lists each by the names of both parties, and the ledger by sequence.

## Cost

One query for each page. The plan of payments sees each debt as of its page; the ledger still decides each payment.

## Tests

`TestCloseReadsOpenDebtsInPages`, `TestWritesBetweenPagesGiveTheStatementsOfOneRead`, `TestLongReadKeepsTheLease`.
