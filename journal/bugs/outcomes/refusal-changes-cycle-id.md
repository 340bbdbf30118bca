# A refusal changed its cycle ID when its shard returned

**Found by** an independent test that crashed a shard while submissions contended for one payer's funds.

**Symptom.** A gateway answered `COORDINATOR_UNAVAILABLE` with one `cycle_id`, and a repetition had another, for about a tenth of the submissions.

**Cause.** The shard logs the next attempt before a ledger has it. The gateway reported the ledgers' last attempt, and the shard its own.

**Fix.** With that reason, the cycle ID is that of the last attempt with a leg. From version 5 on, a marked ledger records no leg
of a later attempt, and the shard logs the cycle ID that it derives from the ledgers. Its own last attempt is listed as superseded.

**Failed attempt.** Ignoring the legs that have the marker's reason passed the test. But a leg that was queued before the marker can get that reason later.

**Cost.** One derivation on the shard for each such refusal with several attempts. For a found cycle, also one query on each ledger.

**Test.** `TestRefusalKeepsItsCycleIDWhenTheShardReturns`.

## Regression: a refusal without a marker

An independent test of the fix found that 38 of 300 logged refusals had another cycle ID in the shard's next outage. The rule first
applied only under a marker. A shard that returns after the first timeout writes none, so it logged its last attempt, which had no leg.
A gateway added the marker later, and reported the previous attempt. The rule now depends on the reason alone, at no further cost.
`TestRefusalThatIsLoggedWithoutAMarkerKeepsItsCycleID` shows it.

## Still open

Let only ledger 1 have a leg of the second attempt, and let a gateway reach only ledger 2. It must refuse within the bound, and cannot
know the second hashlock. A gateway that reaches only ledger 1 reports that one. So no fix exists while `cycle_id` names the last attempt with a leg.
Naming the first attempt of every refusal would hide the legs that caused it. Both IDs find the cycle once the shard has logged it.
`TestKnownIssueRefusalKeepsItsCycleIDWithoutTheLedgerOfItsLastAttempt` shows it.

The same independent test found that the fix changes refusals from before the upgrade (18 of 300 from version 4, 22 of 300 from 0.3.0).
That shard logged its last attempt, which has no leg, and a gateway without the shard now reports the previous one. Status and reason are equal.
A rule by version was considered and not built: a ledger's record has no version, and its attempts are the same whichever ID the shard has logged.
It would need a stored flag on each cancellation. A revert would restore the first bug for every new refusal.
`TestKnownIssueRefusalThatFormat4LoggedKeepsItsCycleID` shows it.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
