# A refund by the shard loses the lock reports

**Found by** a search for other causes of [lost lock reports](bug-inquiry-drops-lock-reports.md). Shown only in the simulation. Still open.

**Symptom.** The shard cancels an escrow after a failed reveal, while that ledger's watcher lags. The cycle then reads `IN_DOUBT`
whenever the shard and the other ledger are both down. Every escrow is refunded, and no final answer is wrong.

**Cause.** The cancellation ends the swap, and `applyReveal` drops the lock report of an ended swap.

**Option, not built.** In version 5, a flag of the cancellation could tell that REVEAL is logged, and set every bit of `locked_legs`.
That needs a proof for a rolled-back shard, whose lost ABORT may have left a marker on another ledger.

**Test.** `TestKnownIssueRefundByTheShardProvesTheOutcome` in `internal/lab/sim`.
