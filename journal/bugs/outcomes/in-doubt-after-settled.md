# A settled cycle read as IN_DOUBT

**Found by** an independent test of the protocol, on real processes.

**Symptom.** A gateway reported `SETTLED` from the ledgers while the shard could not reach one of them. When that ledger stopped, the
cycle read `IN_DOUBT`, and `PENDING` in lists.

**Cause.** `SETTLED` needs every leg's view, and only the gateway had seen them all.

**Fix.** From version 5 on, a gateway records a settlement that the shard has not confirmed on each of the cycle's ledgers, before it answers.
One such record gives `SETTLED`. The record has the submission's digest, because a reuse of the ID could differ on the unreachable
ledger alone.

**Not kept.** At first such a `SETTLED` had empty legs for the unreachable ledger, which the audit found in simulation seeds 11200108 and
11200279. A submission now supplies them, and a look-up without the shard is `UNAVAILABLE`.

An independent test found two more faults in the first version. The record had no digest, which only the ledger of leg 0 holds, so a
repetition was still `IN_DOUBT` without that ledger. And each chunk of 64 waiters waited for its own commit, which delayed the answers to
tens of thousands of repetitions beyond their bound. Now 4,000 waiters share one wait.

**Cost.** Such an answer waits for one commit, at most 1 s. A query reads one more history key for each claimed submission.

**Tests.** `settlements_test.go` in `internal/settlement/outcome`.

## A settlement that only the shard has logged

It read `IN_DOUBT` while both the shard and one of its ledgers were down. An independent test on separate machines also got that from a load of
reads alone, when both took over a second to answer. The other ledgers hold the same as if that ledger had not claimed.

**Failed attempt.** Gateways answered `UNAVAILABLE` in both states, unless a reachable leg was still open. An independent test on real
processes showed the cost for a cycle that is really in doubt. When its shard stopped, `GetCycle` changed from `IN_DOUBT` with
`awaited_ledgers` to an error that named no ledger, against the [guarantees](../../../docs/concepts/guarantees.md). A new `cycle watch` exited with 1
instead of following the cycle to `SETTLED`. That was worse than the bug, so the change was reverted.

**Failed attempt.** The shard sent the record of each settlement to the cycle's ledgers, as a third write. The look-up then was `UNAVAILABLE`
instead of `SETTLED`, because no reachable group has the missing ledger's legs. A ledger must not learn who is on another's legs, and `SETTLED` with
empty legs fails the audit, as above. So the write was not kept: every cycle would pay for it, and only a repeated submission would gain.

**Fix.** It combines the two attempts without their costs; see [the settlement bound](../../decisions/settlement-bound.md). A gateway reports `SETTLED`, with
`unread_ledgers`, for a claim that the shards' bounds cover. Otherwise a cycle without a reachable open leg has no status: `GetCycle` is `UNAVAILABLE` and
names the ledgers, and `WatchCycle` and `cycle watch` wait.

**Tests.** `TestLoggedSettlementIsReadWithoutItsShardAndOneLedger`, `TestSettlementBoundCoversNoUnfinishedCycle` and `TestLoggedSettlementIsNotInDoubtWithoutABound`.

## A refusal whose cancellation a ledger has missed

It read `IN_DOUBT` from that ledger, without the shard and the marked ledgers. A second after such an outcome, the shard now sends one copy of the marker to a ledger outside the cycle,
at most 1,000 a second. A copy on every ledger would multiply the work that follows a ledger's failure. The test is `TestLoggedRefusalIsReadFromALedgerThatMissedItsCancellation`.

## Still open

A settlement that no bound covers is `UNAVAILABLE` without its shard and one ledger (`TestKnownIssueLatestSettlementIsReadWithoutItsShardAndOneLedger`), and so
is a logged refund until 10 s after its final timeout. Only a commit on the ledgers before each report could prevent that.

A logged refusal reads `IN_DOUBT` from a ledger that has missed its cancellation, if no ledger with a marker answers
(`TestKnownIssueLoggedRefusalIsReadWithoutAnyMarker`). That ledger holds an open leg, as it does when there is no
outcome, for which `IN_DOUBT` is [promised](../../../docs/concepts/guarantees.md). A copy before the report would close the first second, but put each refusal behind its slowest ledger.
