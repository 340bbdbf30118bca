# A completed cycle stayed `PARTIAL`

**Found by** an independent test of accepted losses, with a ledger and its shard lost together.

**Symptom.** Every leg was claimed after `accept-loss`, but the cycle's outcome was `PARTIAL` for good.

**Cause.** The restored shard cancelled the copy's locked leg, and took that refund beside another ledger's claim as final. Only a missing leg awaited the completion.

**Fix.** A refunded leg awaits it too, so the cycle is `IN_DOUBT` until then.

**Cost.** Such a cycle has no outcome until `complete-legs` has ended or is abandoned.

**Test.** `TestRefundOfALedgerThatAwaitsItsCompletionIsNotFinal`.

## A revealed cycle

A reading of that fix showed the same gap in the shard's rule for a revealed cycle, and a test confirmed it with one lost ledger. Its copy had the leg reserved but not locked, so the leg ended with its lease, and the shard logged `PARTIAL`.
The shard now first reads the ledger of each released leg, waits while that awaits its completion, and lets a claim replace a release. It costs one query for a split cycle, which has no outcome while that ledger is down.
`TestClaimedCycleAwaitsTheCompletionOfItsReleasedLeg`.
