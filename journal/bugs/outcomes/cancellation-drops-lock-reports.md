# A refund by the shard loses the lock reports

**Found by** a search for other causes of [lost lock reports](inquiry-drops-lock-reports.md). Shown only in the simulation.

**Symptom.** The shard cancels an escrow after a failed reveal, while that ledger's watcher lags. The cycle then reads `IN_DOUBT`
whenever the shard and the other ledger are both down. Every escrow is refunded, and no final answer is wrong.

**Cause.** The cancellation ends the swap, and `applyReveal` drops the lock report of an ended swap.

**Fix.** From version 5 on, for a cancellation of escrows that their ledger has reported as locked:

- The command tells whether the shard has logged REVEAL, and the ledger then sets every bit of `locked_legs`. It needs no report.
- A shard that derives `REFUNDED` after a late ABORT repeats its cancellations with that flag.
- The ledger indexes the hashlock, and adds a later report to the swap in history. That covers a shard that stops before the repetition.

A shard that has logged REVEAL never reports `REFUSED`. So the flag contradicts a marker, such as that of a rolled-back ABORT, only where
the shard's own outcome does. No claim or refund depends on `locked_legs`.

**Limit.** If the shard stops before the repetition and the report never arrives, no reachable group knows the outcome, as for an [unlogged refund](in-doubt-after-refunded.md).

**Cost.** One history key for each such cancellation, and one history read for each lock report of an ended swap.

**Test.** `TestRefundByTheShardProvesTheOutcome` in `internal/lab/sim`.
