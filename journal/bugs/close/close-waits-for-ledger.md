# A close waits for a dead ledger without a limit

Partly fixed: the other ledgers now [close without it](../../decisions/close-without-a-ledger.md). The day as a whole still waits, and history still grows.
A review of the project's own records found it, and `TestKnownIssueHistoryIsBoundedWhileLedgerIsDown` shows it.

## Cause

A day's statements cover every ledger, and each cycle must be whole in one day. So the day as a whole does not close while a ledger is down
or a cycle is in doubt. The other ledgers keep their history meanwhile.

## Why it stays

**The wait.** A final statement never changes, and lists every payment of its day on every ledger.

- A ledger that does not answer may be cut off, and still accept transfers. Two executions that differ in one of them look the same
  to the rest, so no final statement is right for both.
- A cycle in doubt is either claimed or refunded on that ledger. The legs on the others must follow it, and belong to the day of the
  cycle's terms. Both outcomes again look the same, so the other ledgers of that cycle cannot seal the day either.

**The history** has two causes.

- A ledger with a cycle in doubt cannot seal its day, and every payment that it confirms meanwhile must appear in a later statement. A bound would have to drop confirmed payments, or to refuse writes on healthy ledgers.
  That history is smaller than the statements that it becomes: 690 against 830 bytes for each posting.
- The other ledgers and the shards seal their days, but keep their history from the last day that all have closed. An earlier argument for that rested on `cluster reapply`, which no longer exists.
  The [completion](../../decisions/completion-of-lost-legs.md) has the same need: if the absent ledger turns out to have lost data, only that history has its cycles, their secrets and the members' new restrictions. Disks then grow at up to 1.8 times their usual rate.

The second is not impossible to fix, because the completion needs only the interval before the failure. None of these was built:

| Option | Why not |
|---|---|
| Let that history expire after `history_retention` | A long outage that ends in an accepted loss would leave its cycles split. |
| Hold it only on ledgers that have shared a cycle with the absent one | It helps only a currency without trades, and not the shards. A ledger without any such peer would lose the suspensions of its lost interval. |
| Keep that interval, and expire the later history | The complete fix. But the stream, the time index, the keys and every reader's check of `complete_from_ms` know one horizon and no gap. |
| Copy the interval's cycles into the day archive | The completion, `GetCycle` and the audit would each need a second source. |

The alert `DayNotClosed` reports the wait.
