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

## Still open

Without a digest, the legs decide until the shard returns. That is so for a cycle from before the upgrade, whose `no_wait` no ledger has stored.
It is also so for an unsettled cycle if each reachable ledger lost the digest but not the next command, and the shard stopped before it
repeated the digest: `TestKnownIssueReuseIsDetectedIfTheShardStopsAfterALostDigest`. The repetition cannot cover that. A reservation that awaits
the digest's answer would, at one more ledger commit for every submitted cycle. That has not been built.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
