# Lists failed at a round trip above 2.5 s

**Found by** an independent test of [the fix that caused it](../tokens/revoked-read-after-partition.md), on real processes.

**Symptom.** At a round trip of 2.7 s to the ledgers, every list of their data was `UNAVAILABLE`. At 1.8 s, so were all of one
member's 48 concurrent lists.

**Cause.** The query and `recheckReader` shared one timeout of 5 s. The recheck also waited behind the caller's other lookups.

**Fix.** Each has its own timeout. The recheck takes no slot of the caller. Instead, the rechecks of one ledger share a running read
that began in the same interval of 0.5 s, which bounds their number. An older read could predate a revocation by over 2.5 s.

**Cost.** A list can take 10 s to fail, if the ledger answers its query and then stops. `allow_partial` keeps its timeout of 1 s.

**Tests.** `TestConcurrentListsShareOneRecheckWithItsOwnTimeout` and `TestRecheckNeedsNoSlotAndJoinsNoOldRead`.
