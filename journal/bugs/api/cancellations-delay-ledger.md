# One member's cancellations of future debts delayed every cycle

**Found by** an independent test of the limits.

**Symptom.** While a member cancelled 500,000 invoices that were not due, within its rate limit, other members' cycles took a median of 3.2 s instead of 0.3 s.

**Cause.** Each cancellation read its debt from disk twice, one after another, so the ledger applied fewer than one member may send. Its four batches queued in front of everyone.

**Fix.** A chunk's cancellations, amendments, holds, confirmations and payments read their deferred debts concurrently, as repeated posts did. The leader
[limits the time of a member's unanswered writes](../../decisions/fair-share-of-a-ledger.md).

**Result.** On three busy cores, the median is 0.68 s and the maximum 1.94 s (one run). It was 1.13 s and 2.62 s while the leader forgot a member's cost within a second,
which is about the pause that the rate limit enforces.

**Cost.** A ledger with deferred debts decodes such commands twice. One batch is still applied whole, and others wait for it.

**Tests.** `TestCostlyCommandsOfOneOwnerDelayNoOther` and `TestCostOfBatchesOutlastsAPause`. The read-ahead changes no result, which `TestRepeatedPostsSeeEarlierWritesOfTheirChunk` checks.
