# A ledger's outage was reported as the coordinator's

**Found by** an independent check of clients' requests and replies.

**Symptom.** A cycle whose only ledger was down past the first timeout was refused with `COORDINATOR_UNAVAILABLE`. The shard had run
all the time, and had aborted it with `LEDGER_UNAVAILABLE`.

**Cause.** A cancellation after the first timeout writes no marker, and a refusal without one has that reason. A gateway that
reached the returning ledger before the shard wrote it too.

**Fix.** Once the ledgers prove the refusal, the shard copies its reason to every reachable one, reads them again and reports what
they hold. A gateway does the same, so the two agree in any order. Ledgers accept a shard's copy from version 5 on. A gateway or
finder that reaches the shard reads the reason of its ABORT, and uses `LEDGER_UNAVAILABLE` for its own markers too.

Letting the late cancellation itself write the marker would be wrong: a ledger that was locked at the first timeout could not take
one, and a gateway's copy there would overrule a reason that the shard had reported.

**Cost.** Such an outcome comes about a second later.

**Test.** `TestLateCancellationKeepsTheShardsReason` in `internal/settlement/outcome`.
