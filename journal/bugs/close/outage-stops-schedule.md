# An outage of ledger 1 stopped the schedule

**Found by** a review of the project's own records.

**Symptom.** Ledger 2 closed the scheduled dates while ledger 1 was down. Once ledger 1 returned after an hour or more, no date closed until an operator ran `day confirm-time`.

**Cause.** Ledger 1 cannot tell its outage from a start with wrong clocks. Ledger 2 could, but only ledger 1's word cleared a gap of ledger 2, and not the reverse.

**Fix.** A closer confirms the gap, as the operator `$close`, if ledger 2 has none, has passed the gap's end, and is within 30 s of ledger 1's time.
Ledger 2 records gaps only since its first copy of the calendar, which may follow a start with wrong clocks. So it vouches only once a second copy has said that ledger 1 had no gap.

**Cost.** One more command in a cluster's life.

**Tests.** `TestScheduledCloseRunsAfterALongOutageOfLedger1`, `TestStandbyLedgerConfirmsNoGapThatItHasNotRunThrough`.

## Still open

If both ledgers were down, or the cluster has one, the schedule still waits: `TestKnownIssueScheduledCloseRunsAfterAnOutageOfAnHour`. Another ledger or a shard could vouch, but records no gaps.
After an outage of the whole cluster, nothing but its clocks can.
