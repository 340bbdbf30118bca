# A refund's record expires during its ledger's outage

**Found by** an independent test of the [refund records](in-doubt-after-refunded.md), on real processes.

**Symptom.** With `history_retention = 30s`, an unlogged `REFUNDED` read `IN_DOUBT` after 28 s of its ledger's outage. No money moves.

**Cause.** The record is in history, and a ledger retains history only for its own unfinished cycles.

**Fix.** From version 7 the record is a used ID, which lasts for `id_retention` (`TestRecordedRefundIsReadAfterTheExpiryOfHistory`). It costs one ID on each ledger for each refund that a gateway derives.

**Attempt, not kept.** The shard made every ledger retain its history for every unfinished cycle. On real processes, the cycle then read
`REFUNDED` for all 75 s of the test. But one cycle in doubt would stop the expiry of history on every ledger, so one ledger's outage could
fill the disks of ledgers that share no cycle with it.
