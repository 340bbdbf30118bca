# A derived settlement read as IN_DOUBT after its shard's return

**Found by** an independent test of outcomes, on real processes.

**Symptom.** A gateway reported `SETTLED` without the shard. The shard returned while the cycle's ledgers were down, and `GetCycle` and `ListCycles` said `IN_DOUBT`.

**Cause.** A [settlement's record](in-doubt-after-settled.md) went only to the cycle's own ledgers, whereas those of refunds and refusals go to every reachable one.

**Fix.** The same round of writes gives every other reachable ledger a copy, which has only the cycle ID and the time. It is stored in the table of refunds under a prefixed ID,
so no rule of a ledger changes. A reader that has the cycle's legs from the shard, and misses one of its ledgers, reads the copies.

**Cost.** The first derived `SETTLED` of a cycle stores one used ID on each other ledger, and waits for the slowest of them, at most 1 s. A read of a cycle in flight that
misses a ledger takes one more round of queries. An outcome that the shard delivers costs nothing more.

**Test.** `TestUnloggedSettlementIsReadWithoutItsLedgers`.

**Left.** If every ledger that the gateway reached is down, no reachable group knows the outcome, [as for a refund](in-doubt-after-refunded.md#still-open).
