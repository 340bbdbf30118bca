# A revoked token read a ledger's history when its gateway's partition ended

**Found by** an independent test of [an earlier fix](revoked-read-after-partition.md), on real processes.

**Symptom.** A token opened `StreamLedgerEvents` from cursor 0 on a partitioned gateway, 3 s after its revocation. In 13 of 16
partitions it got all 200 events.

**Cause.** The stream skipped `recheckReader` for each record up to the cursor of the gateway's last poll, however old that was.

**Fix.** Only the stream's own read of the revocations exempts records, and only for 2.5 s, so a long backlog is checked again.

**Cost.** While no poll is recent, a backlog waits for one round trip at its start and after each 2.5 s.

**Tests.** `TestRevokedTokenGetsNoHistoryFromBeforeTheLastPoll` and `TestCheckedBacklogExpiresAfterTheRevocationDelay`.
