# Without the shard, a reused ID got the outcome of its first use

**Found by** an independent test that killed a shard and reused submission IDs, with every ledger up.

**Symptom.** A reuse that differed in `no_wait` was `SETTLED`. One with other debts was `REFUSED` for the first use's deadline. Both got
`ID_CONFLICT` once the shard was back. No money moved.

**Cause.** A gateway compared the submission with the legs on the ledgers. Those lack `no_wait`, and a leg that was never reserved.

**Fix.** From version 5 on, the shard sends a client's digest to each ledger ahead of a reservation or a cancellation, and the ledger keeps it
as a used ID. The shard repeats it, and neither reveals nor retires an aborted cycle until every ledger has answered. A gateway that reads another
digest answers `ID_CONFLICT`. The digest is a command of its own, because an earlier ledger would misread a longer swap command.

**Failed attempt.** The first fix sent the digest once, and for an optimistic attempt only to the ledger of leg 0. A failover or that ledger's outage lost it.

**Cost.** One used ID on each ledger of a submitted cycle. After a change of the shard's leader, such a cycle waits one more ledger commit for its reveal.

**Tests.** `content_test.go` in `internal/settlement/outcome`.

## Without a digest

Version 7 sends the digest with each command: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md). A ledger may lack that of an earlier cycle, and the legs then decided,
so a reuse that differed in `no_wait` or on an unreachable ledger got the first use's `SETTLED` or `REFUNDED`. No ledger can tell that reuse from a repetition. Both now wait for the shard, and
are `UNAVAILABLE` at their bound. `GetCycle` still gives the outcome. The test is `TestReuseOfACycleOfVersion6GetsNoOutcomeAfterALostDigest`.
