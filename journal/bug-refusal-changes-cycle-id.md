# A refusal changed its cycle ID when its shard returned

**Found by** an independent test that crashed a shard while submissions contended for one payer's funds.

**Symptom.** A gateway answered `COORDINATOR_UNAVAILABLE` with one `cycle_id`, and a repetition had another, for about a tenth of the submissions.

**Cause.** The shard logs the next attempt before a ledger has it. The gateway reported the ledgers' last attempt, and the shard its own.

**Fix.** Under a gateway's marker, the cycle ID is that of the last attempt with a leg. From version 5 on, a marked ledger records no leg
of a later attempt, and the shard logs the cycle ID that it derives from the ledgers. Its own last attempt is listed as superseded.

**Failed attempt.** Ignoring the legs that have the marker's reason passed the test. But a leg that was queued before the marker can get that reason later.

**Cost.** One derivation on the shard for each such refusal with several attempts. For a found cycle, also one query on each ledger.

**Test.** `TestRefusalKeepsItsCycleIDWhenTheShardReturns`.

## Still open

Let only ledger 1 have a leg of the second attempt, and let a gateway reach only ledger 2. It must refuse within the bound, and cannot
know the second hashlock. A gateway that reaches only ledger 1 reports that one. So no fix exists while `cycle_id` names the last attempt with a leg.
Naming the first attempt of every refusal would hide the legs that caused it. Both IDs find the cycle once the shard has logged it.
`TestKnownIssueRefusalKeepsItsCycleIDWithoutTheLedgerOfItsLastAttempt` shows it.
