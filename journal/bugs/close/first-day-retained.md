# A first day that closed just after the cluster's start was retained

**Found by** CI: `TestStatementsOutliveHistory` failed in some runs.

**Symptom.** The first day's events did not expire until the second close. Nothing was lost.

**Cause.** The [retention of the last closed day](../audit/audit-refuses-open-day.md) recognises the first day by a positive `complete_from_ms`.
That value was 0 while no shard had yet told a ledger what to retain, which was so in 18 of 32 concurrent runs of the test.

**Fix.** The close gives the first day a value of at least 1. All 32 runs then passed.

**Cost.** None.

**Test.** `TestFirstDayExpiresAfterItsOwnCloseWithoutAHorizon`.
