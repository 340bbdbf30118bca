# A refunded cycle reads as IN_DOUBT

**Found by** an independent test of clients' histories, on separate processes.

**Symptom.** A shard could not hear the only ledger of a cycle, and a gateway answered `REFUNDED` from that ledger. When the ledger
stopped, the cycle read `IN_DOUBT` or `PENDING` until its return. No money moves.

**Cause.** No reachable group knows the outcome. A gateway can report only a refusal to a shard.

**Still open.** The [record of a settlement](bug-in-doubt-after-settled.md) does not carry over, because it is on the cycle's own ledgers.
A fix needs a new request with which a gateway has the shard log a derived outcome before it answers. That has not been tried.

**Test.** `TestKnownIssueUnloggedRefundIsReadWithoutItsLedgers`.
