# A refunded cycle reads as IN_DOUBT

**Found by** an independent test of clients' histories, on separate processes.

**Symptom.** A shard could not hear the only ledger of a cycle, and a gateway answered `REFUNDED` from that ledger. When the ledger
stopped, the cycle read `IN_DOUBT` or `PENDING` until its return. No money moves.

**Cause.** No reachable group knows the outcome. A gateway can report only a refusal to a shard.

**Fix.** From version 6 on, a gateway records such a refund, by cycle ID, on every reachable ledger before it answers. Look-ups, lists and
submissions read that record for a cycle that is in flight around or after its first timeout. No ledger or shard acts on it, so a false
one could move no money.

**Cost.** Such an answer waits for one read and one commit, at most 1 s each. Each ledger stores one history key for it. Reading a
late cycle in flight takes one more query.

**Failed attempt** for a shard that the gateway does reach. A new request had the shard log `REFUNDED` for a decided cycle past its first timeout.
With the shard cut off from the ledger, the look-up then stayed `REFUNDED`. But the shard cannot check the report, and cancels the open legs of a
refunded cycle. In a test, one false report left one leg claimed and the other refunded, against rule S2.

**Tests.** `refunds_test.go` in `internal/settlement/outcome`, and `TestRefundIsRecordedFromVersion6`.

## Still open

**No complete fix exists** (`TestKnownIssueRefundOfAnIsolatedGatewayIsReadWithoutItsLedgers`). Let a gateway reach only the cycle's ledger. It must
answer `REFUNDED` within the bound, and no other group hears of that. When the ledger stops, the other groups hold the same as if it had claimed
the legs and its reply was lost. Only `IN_DOUBT` is right for both.

## Refusals

A refusal had no such record, and read `IN_DOUBT` at a gateway that reached none of its ledgers. A look-up by ID could not tell its marker on another ledger from that of other
content, and a refusal with an attempt had no marker there. A gateway now copies each unlogged refusal to every reachable ledger, and a reader that misses one of a cycle's ledgers asks the
others for a marker with the cycle's digest. It computes that from the legs, for both values of `no_wait`: those contents share their ledgers, so a marker of one bars both.

A recorded run under faults found a fault in the first version. An expired move cannot be told from another request with its ID, so the copy of its marker refused a reuse that
had got `ID_CONFLICT`. Beside an expired move, only a marker with the request's own digest now counts (`TestCopiedRefusalOfAnExpiredMoveRefusesNoReuse`).

**Cost.** Such a refusal waits for one more read and commit, and a read of a cycle with a silent ledger for one more query.

**Tests.** `TestUnloggedRefusalIsReadWithoutItsLedgers` and `TestMarkerOfOtherContentRefusesNoCycleInDoubt`.
