# Escrows were held past their bound

**Found by** the project's simulation, and confirmed by independent tests of recorded requests on release 0.3.0.

**Symptom.** A ledger that was down for 29 s refunded after the release bound. Watcher lag held escrows although the shard and all
ledgers could talk. With clocks 44 s apart, the slower ledger refunded 14 s after the bound, without any outage.

**Causes.** An escrow awaited its own timeout even when the guard had long proven that no secret existed. A shard's claim was
refused after the leg's timeout, and nobody cancelled a reveal that had come too late. Both then depended on a watcher.

**Fix.** For guarded cycles:

| Rule | From | Test |
|---|---|---|
| An escrow is refunded once its ledger's clock and all watermarks have reached the first timeout | Version 4 | `TestEveryEscrowIsRefundedOnceTheGuardHasItsProof`, `TestProvenRefundStartsWithVersion4OnEveryReplica`, `TestBoundsHoldThroughTheDocumentedOutage` |
| A shard's follow-up claim pays an escrow at any time, as a relay | Version 4 | `TestShardClaimsATimedOutEscrowWithoutWatchers` |
| After `EXPIRED` the shard reveals on every ledger. When all have answered so, or one has refunded, it cancels | The shard's upgrade | `TestShardRefundsAFailedRevealWithoutWatchers`, `TestShardCancelsNoEscrowWhileALedgerMayHaveClaimed` |

The model passes with all three, under unbounded lag and skew. It fails if a refund ignores its own ledger's clock, or a cancellation
follows one ledger's answer. The stagger covers the distance of the clocks, so the first rule also keeps the bound on the fastest one.

**Cost.** The audit and the black-box check accept a guarded refund from the first timeout on, instead of from the leg's own. A
ledger looks at each escrow past its first timeout with each relay.

## What no protocol can fix

A ledger without a quorum commits nothing, so its own escrows are late if it is down for long enough.

Let H be a healthy ledger and X an unreachable one. Every leg is locked, REVEAL is logged, and the shard is dead until after the first
timeout. In one execution X claims its leg and is then cut off. In another the reveal is lost, and X reads H's watermark, is cut off and
refunds. H, and the shard when it returns, see the same messages in both. Atomicity requires H to claim in the first and to refund in the
second, so H must wait for X, and the cycle has no true final outcome meanwhile.
`TestKnownIssueEscrowIsReleasedByItsBoundWhileAnotherLedgerIsDown` shows that wait.

## Fixable, but not built

With the shard dead, H also waits when a third ledger knows the cycle's fate, or can still reach X. Closing that needs a ledger to ask
the others, to relay a secret that it has itself received, which multiplies the relays by the cycle's ledger count, and to poll X through
another ledger.
