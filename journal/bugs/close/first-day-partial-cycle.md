# The first closed day had only part of a cycle

**Found by** `TestClosesUnderFaults`, seed 9102094.

**Symptom.** History had begun to expire before the first close. All five legs of a cycle were claimed and retained, but the audit
of that day reported that the cycle "is not whole".

**Cause.** The first day omits each cycle whose first timeout precedes `complete_from_ms`, which was the retention horizon plus the
longest lead. The close finds its first batch in the time index, whose record for a second expires with the first batch of that
second. It therefore skipped up to 999 ms of retained batches on one ledger, while another ledger booked its legs of the same cycle.

**Fix.** For a close, a ledger computes `complete_from_ms` from the horizon rounded up to a second. Such a cycle is then in the
opening balances of every ledger. Comparing with `<=` would cover only the first millisecond of that interval.
The `complete_from_ms` of a submission query is unchanged, because that query reads by key.

**Cost.** The first day begins up to 999 ms later. Only a query changes, and no replicated rule. A fenced day keeps its value.

**Test.** `TestFirstDayHasWholeCyclesAtEveryHorizon` in `internal/settlement/closing`.
