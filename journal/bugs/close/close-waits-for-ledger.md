# A close waits for a dead ledger without a limit

Partly fixed: the other ledgers now [close without it](../../decisions/close-without-a-ledger.md). The day as a whole still waits, and history still grows.
The rest of this file describes the state before that. A review of the project's own records found it, and `TestKnownIssueHistoryIsBoundedWhileLedgerIsDown` shows it.

## Cause

A day's statements cover every ledger, and each cycle must be whole in one day. So no day closes while a ledger is down
or a cycle is in doubt. History expires only once it is in a closed day, so the other ledgers keep all of theirs.

## Why it stays

**The wait.** A final statement never changes, and lists every payment of its day on every ledger.

- A ledger that does not answer may be cut off, and still accept transfers. Two executions that differ in one of them look the same
  to the rest, so no final statement is right for both.
- A cycle in doubt is either claimed or refunded on that ledger. The legs on the others must follow it, and belong to the day of the
  cycle's terms. Both outcomes again look the same, so the other ledgers of that cycle cannot seal the day either.

**The history.** Every payment that a healthy ledger confirms meanwhile must appear in a later statement, so its record must be kept.
Storage therefore grows with the payments, as the archive of closed days does in any case. A bound would have to drop confirmed
payments, or to refuse writes on healthy ledgers, which lets one ledger stop the rest.

**What is left** is a constant factor: a ledger without a cycle in doubt could seal its own days, and keep their compressed archive instead of
the journal. That was not built, because it would lose data. A ledger that stays down for longer than `history_retention` is
likely to end in a restore, and `cluster reapply` takes the survivors' writes since the backup from this very history. The archive has no
posts, amendments or controls. No member would get a statement earlier either, because that needs every ledger.

The alert `DayNotClosed` reports the wait.
