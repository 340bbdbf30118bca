# A start with wrong clocks ended revocations

**Found by** an independent test of the fix for [clock jumps](bug-clock-jump.md).

**Symptom.** A cluster started with two of three clocks 401 days ahead. After the clocks were repaired, each revocation made the
tokens of all earlier ones valid again.

**Cause.** A ledger dropped a revocation when its own time had passed the token's expiry, and that time stays ahead. A gateway
checks the expiry with its wall clock. The registry dropped its records of tokens in the same way.

**Fix.** From version 4, the command carries the gateway's wall clock, and an entry expires only when both times have passed it.
History's guarded horizon was not used, because its extension ends after one retention, and a token can last longer.

**What is left.** A revocation that is sent by a gateway whose own clock is still ahead drops the earlier ones.

**Test.** `TestRevocationOutlastsALedgerClockThatIsAhead`.
