# A refunded cycle reads as IN_DOUBT

**Found by** an independent test of clients' histories, on separate processes.

**Symptom.** A shard could not hear the only ledger of a cycle, and a gateway answered `REFUNDED` from that ledger. When the ledger
stopped, the cycle read `IN_DOUBT` or `PENDING` until its return. No money moves.

**Cause.** No reachable group knows the outcome. A gateway can report only a refusal to a shard.

**Still open.** The [record of a settlement](bug-in-doubt-after-settled.md) does not carry over, because it is on the cycle's own ledgers.

**No complete fix exists.** Let a gateway reach only the cycle's ledger. It must answer `REFUNDED` within the bound, and no other group hears of
that. When the ledger stops, the other groups hold the same as if it had claimed the legs and its reply was lost. Only `IN_DOUBT` is right for both.

**Failed attempt** for a shard that the gateway does reach. A new request had the shard log `REFUNDED` for a decided cycle past its first timeout.
With the shard cut off from the ledger, the look-up then stayed `REFUNDED`. But the shard cannot check the report, and cancels the open legs of a
refunded cycle. In a test, one false report left one leg claimed and the other refunded, against rule S2. A report that only reads use, on the
shard or on ledgers outside the cycle, has not been tried.

**Test.** `TestKnownIssueUnloggedRefundIsReadWithoutItsLedgers`.
