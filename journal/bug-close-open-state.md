# A close reads all open debts in one answer

Open. An independent test at the documented limits closed a day with 25 million open debts. The gateway took 17 GB, timed
out once and stalled other calls. `TestKnownIssueCloseReadsOpenDebtsInPages` shows the cause at a small size.

## Cause

The payments and the statements each need a ledger's accounts and open debts at one cursor, and `OpenStateQuery` is the
only read that gives that. Its answer has no pages.

## Why it stays

No fix has been attempted. It needs a view that the ledger keeps across pages, and statements that are sorted on disk.
