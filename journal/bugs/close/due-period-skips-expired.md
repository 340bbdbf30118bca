# A query of the debts due in a period skips batches that expire during the read

**Found by** a review of the fix for [statements at the horizon](statement-at-horizon.md).

**Symptom.** In a unit test, a pair had two debts in the period, and the query returned one without an error. A gateway takes a single
result for the pair's only debt, and puts it in a refused cycle's `candidate_debts`. No money moves.

**Cause.** `addClosed` checks `due_from_ms` against the horizon once. `VisitClosed` then starts after whatever has expired since, which
is right only for a list without a period.

**Fix.** `addClosed` repeats `FindCursor` after `VisitClosed`, and returns its `CURSOR_EXPIRED`, for which the gateway names no debt.

**Cost.** One more read of the time index for each such query.

**Test.** `TestDuePeriodIsCompleteOrExpired`.
