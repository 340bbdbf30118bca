# A withdrawn reuse made the original a conflict

**Found by** an independent test of the protocol on separate processes.

**Symptom.** A gateway refused a submission, and the shard withdrew a reuse of its ID. Without the shard and one ledger of the reuse, a
repetition of the original got `ID_CONFLICT`.

**Cause.** Only that ledger had the marker that had stopped the reuse, so the gateway took the attempt on another for the ID's first use.

**Fix.** A submission with a marker of its own waits while an unclaimed attempt of other content has a silent ledger.

**Cost.** Its answer needs that ledger or the shard, and is otherwise `UNAVAILABLE`.

**Test.** `TestWithdrawnReuseIsNoConflictWithoutItsMarkedLedger` in `internal/settlement/outcome`.

**Unreproduced lead.** In a later independent test, an apparently withdrawn submission got `ID_CONFLICT`, and then `REFUSED` without the shard,
with every ledger reachable.
