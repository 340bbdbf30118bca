# After a shard's loss, the repetition of a refunded submission settled

**Found by** an independent test of accepted losses, on separate processes.

**Symptom.** A cycle was `REFUNDED`, its shard's loss was accepted, and the unchanged repetition was `SETTLED`. Simulation showed a wrong answer
also for a refusal without a marker, and for outcomes that had expired from history.

**Cause.** The [earlier fix](inquiry-after-shard-loss.md) rejected a second cycle only while a leg of the first was locked or claimed.

**Fix.** From version 5 on, any attempt with another first timeout rejects it, and so does the used ID of an expired one. All attempts of one
cycle share their first timeout, so those still pass. The rejection carries the first cycle's marker.

That alone is not enough. A ledger that the first cycle never reached takes the second and its marker, which can have another reason. So after
a rejection the shard reads the ledgers, and both it and the gateways leave out such records. If a ledger has also lost its legs of a
claimed first cycle, the shard logs `PARTIAL`, as it would have without its own loss.

**Failed attempt.** Rejecting every swap of an expired ID also took a cycle's own late reservation for a second cycle
(`TestReservationThatArrivesAfterItsAbortIsRefused`). The used ID then counted only during the swap's lease, so a second cycle whose ledger
paused past it was `REFUSED` with another reason. Now the used ID stores the second of its cycle's first timeout, which tells the two apart.

**Cost.** The repetition of an expired refusal or refund gets `ID_CONFLICT`, like that of an expired settlement. So can
[an ID just past `id_retention`](late-marker-outlives-id.md).

**Limit.** If the shard reaches only ledgers without a trace of the first cycle, its refusal can have
[another reason](one-id-two-verdicts.md). A refusal that reached none of its ledgers needed [another fix](refusal-lost-with-shard.md).

**Tests.** `TestRepetitionAfterAShardsLossKeepsAnUnsettledOutcome`, `TestRepetitionEndsAfterTheShardAndALedgerLostTheCycle`,
`TestExpiredRefusalGetsNoOtherReasonAfterAShardsLoss`.

**Unreproduced lead** of an independent test, by reading. After a shard's accepted loss, `joinAttempts` may merge two cycles' locks into
`REFUNDED` if the shard stops before it cancels the second.
