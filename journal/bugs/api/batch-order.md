# A batch went on past a write that had to be repeated

**Found by** an independent test of the SDK and the API.

**Symptom.** Without shard 1, the batch [post, hold] got [`UNAVAILABLE`, `NOT_FOUND`]. Its repetition made a debt without the
hold, which was netted.

**Cause.** The gateway, and likewise the ledger, refused one write for now and applied the later ones, whose verdicts are
final.

**Fix.** After a retryable result, every later write of the batch for that ledger gets the same code. The items of a stream
stay independent, as documented, and the SDK orders the writes of each obligation.

**Cost.** One new name without shard 1, or one debtor at its limit, holds back the rest of its batch on that ledger. Batches
have a header, from version 4 on.

**Tests.** `TestBatchKeepsOrderWithoutRegistry` and `TestBatchStopsAtWriteToUnreadRemoval`.
