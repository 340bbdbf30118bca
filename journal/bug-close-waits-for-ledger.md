# A close waits for a dead ledger without a limit

Open. A review of the project's own records found it, and `TestKnownIssueHistoryIsBoundedWhileLedgerIsDown` shows it.

## Cause

A day's statements cover every ledger, and each cycle must be whole in one day. So no day closes while a ledger is down
or a cycle is in doubt. History expires only once it is in a closed day, so the other ledgers keep all of theirs.

## Why it stays

No fix has been attempted. Letting that history expire would lose the entries of the statements. Closing each ledger's
day by itself would bound the disk, but needs a rule for the ledger that returns after several closes.
