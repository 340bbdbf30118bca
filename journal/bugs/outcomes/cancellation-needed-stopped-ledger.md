# A shard held an escrow although every ledger had answered EXPIRED

**Found by** an independent test of the latest fixes, on real processes. No release has the bug.

**Symptom.** The ledgers were cut off from each other, the reveal was late, and one ledger stopped after its answer `EXPIRED`. The other's
escrow stayed locked past its bound, for the whole outage. No data had been lost.

**Cause.** To exclude a [lost claim](../recovery/split-after-ledger-loss.md), the shard queried each ledger's loss time after the last `EXPIRED`.
The stopped ledger never answered that query.

**Fix.** From version 5 on, the answer `EXPIRED` has a flag that the ledger may have lost a claim. The shard needs no query.

**Not kept.** A query directly after each `EXPIRED` would leave a window of one round trip.

**Cost.** One unused bit of a result's first byte, which is not stored.

**Tests.** `TestShardCancelsWithoutAnotherAnswerOfAnExpiredLedger`, and for the flag `TestShardCancelsNoEscrowAfterALostFirstClaim`, in
`internal/settlement/coordinator`.
