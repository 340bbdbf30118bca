# After 50,000 removals, no token could be revoked

**Found by** an independent test at the documented limits.

**Symptom.** `RevokeToken` was `OVERLOADED` for good, and the token kept working. Long before that, `GetClusterStatus` passed
4 MiB.

**Cause.** A removal stores two revocations, of which a ledger kept 100,000, because every status carried the whole list and
every addition scanned it.

**Fix.** From version 4 on, a ledger numbers and indexes its revocations, and has no limit on them; only operators add any. A
gateway reads the new ones in pages. No other status has them, except for a gateway of release 0.3.0.

**Cost.** `LedgerStatus.revoked_tokens` is empty in the public API. Each ledger and gateway keeps every removal in memory.

**Tests.** `TestRevocationsHaveNoLimitAndComeInPages` and `TestRevocationWithoutLedgersTakesEffect`.
