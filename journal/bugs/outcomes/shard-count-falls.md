# Two shards admitted one submission ID

**Found by** the simulation, in one of 1,600 new seeds (201474). It was not repeated on real processes.

**Symptom.** Shortly after a shard was added, an ID that the added shard had refused was admitted again by shard 1. With other timing,
it could have settled twice, or after its refusal.

**Cause.** A shard passes an ID on by the number of shards in its logged policy, which must never fall. The log took any policy. A
proposal from before the addition that committed after a newer one lowered the number until the leader proposed again.

**Fix.** From version 5 on, the log ignores a policy with fewer shards than the logged one.

**Cost.** None.

**Test.** `TestDelayedPolicyTakesNoIDBackFromAnAddedShard`.
