# A replay passed although a ledger was destroyed

**Found by** an independent test of the clients and tools.

**Symptom.** After a `wipe` of every replica of a ledger, `cervane replay` exited with 0 and reported `durability` as kept.

**Cause.** A wiped group stays fenced, so the replay declared an endless outage, which excuses a ledger that cannot be read. Its check
for lost history needed an answer from that ledger.

**Fix.** The replay tells the audit of each ledger or shard that one fault has wiped whole, which fails `acknowledged_write`. The first fix
let a wiped shard pass like one that never returns, although its stream of outcomes and its members are gone.

**Cost.** A day that wipes a shard to test its absence must kill it instead.

**Tests.** `TestReplayFailsAfterAWholeLedgerIsWiped`, `TestReplayFailsAfterAWholeShardIsWiped`.
