# Escrows were held past their bound

**Found by** the project's simulation, and confirmed by independent tests of recorded requests on release 0.3.0.

**Symptom.** A ledger that was down for 29 s refunded after the release bound. Watcher lag held escrows although the shard and all
ledgers could talk. With clocks 44 s apart, the slower ledger refunded 14 s after the bound, without any outage.
With the shard dead, a ledger waited for an unreachable one although a third ledger knew the cycle's fate, or could reach it.

**Causes.** An escrow awaited its own timeout even when the guard had long proven that no secret existed. A shard's claim was
refused after the leg's timeout, and nobody cancelled a reveal that had come too late. Both then depended on a watcher, which read
each ledger only directly, and only for the first claims made there. Without a visible leader it always read member 1, however stale.

**Fix.** For guarded cycles:

| Rule | From | Test |
|---|---|---|
| An escrow is refunded once its ledger's clock and all watermarks have reached the first timeout | Version 4 | `TestEveryEscrowIsRefundedOnceTheGuardHasItsProof`, `TestProvenRefundStartsWithVersion4OnEveryReplica`, `TestBoundsHoldThroughTheDocumentedOutage` |
| A shard's follow-up claim pays an escrow at any time, as a relay | Version 4 | `TestShardClaimsATimedOutEscrowWithoutWatchers` |
| After `EXPIRED` the shard reveals on every ledger. When all have answered so, or one has refunded, it cancels | The shard's upgrade | `TestShardRefundsAFailedRevealWithoutWatchers`, `TestShardCancelsNoEscrowWhileALedgerMayHaveClaimed` |
| A watcher asks the cycle's ledgers about a held swap, and claims it with a secret from any of their journals | Version 5 | `TestHeldEscrowIsClaimedWithTheSecretOfAThirdLedger`, `TestEvidenceHasTheSecretOfEveryKindOfClaim` |
| It refunds the swap once their answers exclude every ledger from the first claim | Version 5 | `TestHeldEscrowIsRefundedOnTheEvidenceOfReachableLedgers`, `TestEscrowIsRefundedOnForwardedEvidenceWhileALedgerIsDown` |
| Other ledgers forward a watcher's queries around a cut link | The ledgers' upgrade | `TestWatcherReachesALedgerThroughOthers`, `TestInquiryReachesALedgerThroughAnother` |
| A query without a leader starts at a random member | The node's upgrade | `TestStaleCallsWithoutALeaderStartAtEveryMember` |

The model passes with these rules, under unbounded lag and skew. It fails if a refund ignores its own ledger's clock, or a cancellation
follows one ledger's answer. The stagger covers the distance of the clocks, so the first rule also keeps the bound on the fastest one.

An answer may rest on the absence of a leg, so a ledger that may have forgotten its claim must say nothing. The model fails otherwise.

| Way to forget | Defence | Test |
|---|---|---|
| Expired history | The first timeout must not precede `complete_from_ms` | `TestExpiredClaimOfAThirdLedgerRefundsNothing` |
| A wiped or rolled-back group whose loss was accepted | The swap must have begun after the acceptance. That raises the Raft term to the seconds since 1970, so each entry's term bounds its time, and no state is needed | `TestLedgerExcludesNothingForASwapFromBeforeAnAcceptedLoss`, `TestEntriesTellTheTimeOfAnAcceptedLoss` |
| A gateway derives a refusal from such a ledger, and copies its marker | That ledger's answer [proves no refusal](../recovery/split-after-ledger-loss.md) by itself | `TestLedgerThatLostItsClaimCausesNoRefundOnAnother` |
| A restore | A backup holds no cycle that can still be claimed | |
| An earlier attempt hides a later one | Answers are by hashlock. An attempt reserves only after every ledger has recorded the cancellation of the preceding one, so they share one record | `TestEvidenceHasTheSecretOfEveryKindOfClaim` |

**Not built.** A ledger could relay every secret that it has received. That multiplies the relays of each settled cycle by its ledger
count, whereas an inquiry costs nothing until a swap is held. A missing lock report is no evidence: a ledger that has claimed sends none.

**Cost.** Version 5 has one new command, and ledgers two new queries. While a ledger is unheard, each other ledger sends each of the rest one
small query a second, and every 2 s asks about each swap that it holds. The audit and the black-box check accept a guarded refund from the first timeout on, instead of from the leg's own. A
ledger looks at each escrow past its first timeout with each relay.

**A replaced check.** An independent check, `outage_beyond_the_limit`, stopped the last escrow's ledger for 50 s from 1 s before the final
timeout, and expected a timely outcome and a late, flagged refund. That refund now commits 28 s before the final timeout, so nothing is late
or flagged. `TestOutageAtTheFinalTimeoutKeepsTheOutcomeAndFlagsALateRefund` replaces it in the simulation. It runs the same outage twice, once
after a partition that keeps the escrow held. Both runs require `REFUNDED` 28 s after the final timeout. The second requires a late refund with
`awaited_ledgers` and its commit time as `released_at_ms`, and fails without the call of `flagIfOverdue`. The first checks `released_at_ms` too.
`TestLedgerThatAwaitsNoOtherFlagsItselfBeforeALateRefund` covers the ledger that names itself, and fails without that fallback in `flagIfOverdue`.

## What no protocol can fix

A ledger without a quorum commits nothing, so its own escrows are late if it is down for long enough.

Let H be a healthy ledger and X an unreachable one. Every leg is locked, REVEAL is logged, and the shard is dead until after the first
timeout. In one execution X claims its leg and is then cut off. In another the reveal is lost, and X reads H's watermark, is cut off and
refunds. H, and the shard when it returns, see the same messages in both. Atomicity requires H to claim in the first and to refund in the
second, so H must wait for X, and the cycle has no true final outcome meanwhile.
The same holds for every other reachable ledger that has all its legs locked and has not heard X.
`TestKnownIssueEscrowIsReleasedByItsBoundWhileAnotherLedgerIsDown` runs both executions, checks that the reachable ledgers have equal
records in them and that they end differently, and shows the wait. If X never locked its leg, H cannot tell that from the first execution either.
