# A repetition after a shard's loss split a cycle, or was refused despite its claims

**Found by** independent tests of the protocol on separate processes.

**Symptom.** A cycle was claimed on two ledgers while a third was cut off. The shard lost its disks, the loss was accepted, and the client
repeated the submission. The third ledger then refunded its leg. Without that, the repetition was still `REFUSED` although every leg was
claimed, or paid again if the debts and funds sufficed.

**Cause.** The shard started a new cycle under a new hashlock, and the ledgers took it. Its record, with its marker, hid the claim, and the ledger
answered an inquiry that no ledger could have claimed.

**Fix.** A record with an attempt of another first timeout excludes no ledger. From version 5 on, a ledger with a locked or claimed leg
of a client's ID rejects another cycle with it, and writes no marker. The shard then derives the outcome from the earlier cycle's legs. If those
differ from the submission or have expired, it withdraws the new cycle, and the answer is `ID_CONFLICT`.

**Cost.** One more look-up of a used ID for each client's swap on each ledger. The repetition waits for every leg of the earlier cycle.

**Tests.** `TestMarkerOfAnotherCycleWithTheIDExcludesNothing` in `internal/settlement/ledger`, and `lost_shard_test.go` in
`internal/settlement/outcome`.

## Without any ledger

From reading: a shard that reached none of the ledgers refused the repetition after 2 s. It cannot tell a repetition from a new
submission, so for `id_retention` after its loss it now waits for one of them (`TestShardWithALossRefusesNoRepetitionWithoutItsLedgers`).
Such a submission can then be `IN_DOUBT` until a ledger returns.

## The cycle ID

The repetition's outcome at first had the new cycle ID, which no ledger has claimed. The shard now logs the earlier cycle's IDs, schedule and
business date (`TestRepetitionAfterAShardsLossHasTheFirstCycleID`). The times of submission and outcome are the repetition's.

## A reuse before the repetition

A reuse of the ID with other content got `ID_CONFLICT`, but so did the later repetition, because the shard does not know the first digest. The
reuse also replaced that digest on the ledgers. One that differed only in `no_wait` got the first outcome.

Now the shard's conflict is final only for the withdrawn content. For any other, a gateway reads the ledgers, and answers with the first cycle if
it matches. A ledger keeps the digest of a cycle that it has claimed in its only attempt, and the shard compares it. That costs one more look-up
of a used ID for each client's cycle. The shard logs no outcome for such an ID.
`TestReuseAfterAShardsLossDoesNotTakeTheID` shows it.

## After the expiry of history

A repetition got `ID_CONFLICT` once its ledgers' history had expired, also without a reuse. But the used IDs of a cycle that was claimed in
its only attempt keep that fact and the digest. A query now returns both, the shard's withdrawal leaves that digest open, and a gateway answers
`SETTLED` once every ledger of the cycle has such a claim (`TestExpiredSettlementIsRepeatedAfterAShardsLoss`). No stored data changes.

Any other cycle still gets the conflict, as does one from before version 5, which has no digest
(`TestKnownIssueExpiredRefundIsRepeatedAfterAShardsLoss`). Its used ID has no status, and a reuse overwrites its digest. Not tried: store
the status, and keep the first digest.

## Still open

- An independent test found that a reuse overwrites the digest of an unclaimed cycle, and a gateway learns of the withdrawal only from the shard
  (`TestKnownIssueRefusalIsReadWithoutItsShardAfterALossAndAReuse`). Not tried: keep the first digest.
- A deferred marker has no hashlock, so its repetition gets a new cycle ID (`TestKnownIssueRefusalWithOnlyMarkersKeepsItsCycleIDAfterAShardsLoss`).
  Not tried: store it in the marker.
- A reuse wholly on other ledgers [takes the ID](refusal-lost-with-shard.md#still-open) while all of the first cycle's are unreachable.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
