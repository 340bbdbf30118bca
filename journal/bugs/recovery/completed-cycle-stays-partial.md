# A completed cycle stayed `PARTIAL`

**Found by** an independent test of accepted losses, with a ledger and its shard lost together.

**Symptom.** Every leg was claimed after `accept-loss`, but the cycle's outcome was `PARTIAL` for good.

**Cause.** The restored shard cancelled the copy's locked leg, and took that refund beside another ledger's claim as final. Only a missing leg awaited the completion.

**Fix.** A refunded leg awaits it too, so the cycle is `IN_DOUBT` until then.

**Cost.** Such a cycle has no outcome until `complete-legs` has ended or is abandoned.

**Test.** `TestRefundOfALedgerThatAwaitsItsCompletionIsNotFinal`.
