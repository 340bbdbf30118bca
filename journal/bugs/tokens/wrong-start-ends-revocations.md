# A start with wrong clocks ended revocations

**Found by** an independent test of the fix for [clock jumps](../replication/clock-jump.md).

**Symptom.** A cluster started with two of three clocks 401 days ahead. After the clocks were repaired, each revocation made the
tokens of all earlier ones valid again.

**Cause.** A ledger dropped a revocation when its own time had passed the token's expiry, and that time stays ahead. A gateway
checks the expiry with its wall clock. The registry dropped its records of tokens in the same way.

**Fix.** From version 4, the command carries the gateway's wall clock, and an entry expires only when both times have passed it.
History's guarded horizon was not used, because its extension ends after one retention, and a token can last longer.

**Test.** `TestRevocationOutlastsALedgerClockThatIsAhead`.

## A gateway's clock is ahead too

**Symptom.** Such a gateway ignored the earlier revocations, and its next command dropped them from the ledgers and the tokens' records from the registry.

**Fix.** From version 5, an interval of an hour or more between two entries delays the expiry of each revocation and record that precedes it. So does
the lead of the group's time over the gateway's when it is stored. A gateway keeps every revocation that it reads for at least 366 days of its monotonic clock, but
copies no expired one to a ledger.

**Cost.** An entry is kept longer by the outages during its life, and no later entry is. A ledger copies its list after each gap.

**Not kept.** Keeping the newest 100,000 expired entries needs no new field, but a jump would still end the revocations beyond those.

**Tests.** `TestRevocationOutlastsAJumpOfTheLedgerAndGatewayClocks`, `TestRevocationOutlastsAGatewayClockThatIsAhead` and
`TestTokenRecordOutlastsAClockJumpFromVersion5`.
