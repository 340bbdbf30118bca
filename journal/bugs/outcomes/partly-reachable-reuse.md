# After a shard's loss, a reuse took a settled ID during a ledger's outage

**Found by** an independent test of the [reads after a shard's loss](refusal-lost-with-shard.md), on real processes.

**Symptom.** A cycle settled on ledgers 1 and 2, and its shard lost its data. A reuse of the ID on ledgers 3 and 4 was `REFUSED` while
ledger 4 was down. The original then got `ID_CONFLICT`, and the audit failed. No money moved.

**Cause.** The shard withdrew a reuse only after each of its ledgers had answered.

**Fix.** A claimed leg on a ledger outside the cycle proves other content, so the shard then withdraws the reuse without those answers.
That takes no further read, and changes no replicated rule.

**Test.** `TestPartlyReachableReuseDoesNotTakeASettledID` in `internal/settlement/coordinator`.

## Still open

The reuse still takes the ID if the first use has claimed nothing (`TestKnownIssuePartlyReachableReuseDoesNotTakeAnUnsettledID`).

**Failed attempt.** The shard withdrew the cycle for any record on another ledger. But that record can be the marker of a withdrawn
reuse. The shard then answered `ID_CONFLICT` to the original itself (`TestPartlyReachableRepetitionAfterAWithdrawnReuseIsNoConflict`).

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
