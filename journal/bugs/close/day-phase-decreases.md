# A day's phase decreased while a ledger was added

**Found by** an independent test of the core under load.

**Symptom.** During `cluster add ledger`, `ListDays` gave `CUT_OFF`, `BEGUN` and `CUT_OFF` for a day that was not yet fenced. Its
statements were right.

**Cause.** A day reported the earliest phase of its ledgers. The closer raises the day's `ledger_count` before it cuts the added ledger off.

**Fix.** From version 5 on, a ledger stores the day's `ledger_count` at its cut-off. Once the ledgers within ledger 1's value are cut off,
the day reports at least `CUT_OFF`. That is true of an added ledger too, which accepts no write before its cut-off. The steps of a close
are unchanged.

**Rejected.** Ledger 1's phase as a lower bound would report `CUT_OFF` while another ledger still books transfers in the day. Cutting the
added ledger off first would leave it a day that nobody seals, if another gateway fences that day without it.

**Cost.** One stored field for each day. A day that was cut off before version 5 lacks it, and reports as before.

**Test.** `TestDayPhaseDoesNotDecreaseWhileLedgerIsAdded` in `internal/settlement/closing`.
