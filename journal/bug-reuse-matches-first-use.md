# Without the shard, a reused ID got the outcome of its first use

**Found by** an independent test that killed a shard and reused submission IDs, with every ledger up.

**Symptom.** A reuse that differed in `no_wait` was `SETTLED`. One with other debts was `REFUSED` for the first use's deadline. Both got
`ID_CONFLICT` once the shard was back. No money moved.

**Cause.** A gateway compared the submission with the legs on the ledgers. Those lack `no_wait`, and a leg that was never reserved.

**Fix.** From version 5 on, the shard sends a client's digest ahead of the swap commands, and the ledger keeps it as a used ID: with each
cancellation, with each reservation of an ordered attempt, and with that of leg 0 otherwise. A gateway that reads another digest
answers `ID_CONFLICT`. The digest is a command of its own, because an earlier ledger would misread a longer swap command.

**What is left.** Without a digest, the legs decide as before. That is so for a cycle from before the upgrade, if the digest alone is lost
in a failover, and for a cycle that the shard neither settled nor cancelled while the ledger of leg 0 is down too.

**Cost.** One used ID for each submitted cycle, and one on each ledger for a cancelled one.

**Tests.** `content_test.go` in `internal/settlement/outcome`.
