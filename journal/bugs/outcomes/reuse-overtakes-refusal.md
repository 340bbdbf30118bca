# A reuse took the ID of a refused submission

**Found by** an independent test that cut one gateway off from a running shard.

**Symptom.** That gateway refused a submission. A reuse of the ID through another gateway, within about a second, was `REFUSED`
instead of `ID_CONFLICT`, and the original got `ID_CONFLICT` from then on. No money moved.

**Cause.** The shard hears of a gateway's refusal a second or two later. Until then it admitted the reuse, met the marker, and
logged the reuse's content under the ID, because nothing compared the marker's digest.

**Fix.** From version 5 on, the shard reads the markers before it reports `COORDINATOR_UNAVAILABLE` for a client's cycle. If they
have only another digest, it withdraws the cycle: there is no outcome, and the used ID holds that digest. Only the refused content
can then have an outcome under it. The same race had four more paths:

| Path | Rule |
|---|---|
| The original is repeated while the reuse is in flight. | A conflict with a cycle that is not revealed is provisional. The gateway repeats the submission until it is final. |
| The refusal reaches the shard while the reuse is in flight. | The shard tells the gateway to send it again. It used to be dropped. |
| A gateway that reached no group hands the shard a refusal of the reuse. | Such a refusal is unmarked, and goes through the ledgers like one at admission. |
| The shard fails after it has admitted the reuse. | A gateway ignores the attempts that a marker of other content has stopped. |

**What is left.** The shard reads only the ledgers of the reuse. If it reaches none that the gateway has marked, the reuse [keeps the ID](#across-a-partition).

**Failed attempt.** Before it answered `ID_CONFLICT`, a gateway read the submission's ledgers, and returned the refusal if a marker
had its digest. `TestKnownIssueReuseOnUnmarkedLedgersDoesNotOvertakeARefusal` then passed, and `TestConflictThatWroteMarkersStaysAConflict`
failed: a gateway that sees the first use only after it has written its markers answers `ID_CONFLICT`, which became `REFUSED`. Both leave
the same markers. Also, the reuse had still settled under the ID.

**Cost.** One query of each ledger for such a refusal. `ID_CONFLICT` for a cycle in flight comes with that cycle's reveal or outcome.

**Tests.** `withdrawal_test.go` in `internal/settlement/outcome`.

## A reuse that settled beside a reachable marker

**Found by** a review of that remainder, which had been taken to need a complete partition.

**Symptom.** A gateway reached neither the shard nor ledgers 3 and 4, and answered `REFUSED`. A reuse on those two, sent at once through a gateway that reached every group, was `SETTLED`.

**Cause.** Gateways collect such refusals from the ledgers once a second, and the answer did not wait for that.

**Fix.** If any ledger of the cluster lacks the marker, the answer waits 3 s, which is the longest interval between two collections. Each gateway that hears a marked ledger then has the refusal, and
sends it to the shard ahead of the reuse. A reuse that is sent before the answer is concurrent, and may count as the first use, as in [this proof](one-id-two-verdicts.md#what-no-protocol-can-fix).

**Not built.** Waiting for the ledger's confirmation that the shard has logged the refusal needs the same timeout, because the shard may be down. Having the shard read every ledger for each submitted cycle
would cost every cycle a read of 14 groups.

**Cost.** While a gateway reaches neither a shard nor some ledger, each of its refusals takes 3 s longer and one more read of the ledgers. With every ledger reachable, nothing changes.

**Test.** `TestReuseOnUnmarkedLedgersAfterARefusalIsAConflict`.

## Across a partition

Let a partition separate a gateway and ledgers 1 and 2 from the shard and ledgers 3 and 4. The gateway must refuse the original within its bound. The far side holds the same state as if the original did not exist,
so it cannot answer `ID_CONFLICT`. It settles the reuse, and the ID has two outcomes: `TestKnownIssueReuseOnUnmarkedLedgersDoesNotSettle`. Only the content that was reported as `SETTLED` moves money.

That was first listed as impossible to fix. It is a choice, because the brief allows a refusal: the shard could refuse every submitted cycle while a ledger is unheard, and otherwise read each ledger's markers first.
One ledger's outage would then stop the submitted cycles of the 13 others, but no found cycle. That was not built.

## Still open

A reuse on a marked ledger is `REFUSED` instead of `ID_CONFLICT` until the shard has logged the first refusal (`TestKnownIssueReuseOfAnUnloggedRefusalIsAConflict`). A marker of other content does not prove
that its content was first: two concurrent uses can each meet the other's marker, and the shard may later bind the ID to either. A gateway that answered `ID_CONFLICT` for that one would be contradicted. A gateway
whose collector has not yet run when the 3 s end, because it is paused or has a backlog of over 100,000 refusals, counts as cut off from the marked ledgers.
