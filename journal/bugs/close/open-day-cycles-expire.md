# Finished cycles expired while their day was open

**Found by** an independent test of the close of day with a short `history_retention`.

**Symptom.** A statement of the open day named a cycle that `ListCycles` and `GetCycle` no longer had.

**Cause.** Only the ledgers kept the history of a day that is not closed.

**Fix.** From the first close on, the gateways tell each shard when the oldest open day starts. The shard expires nothing since
then, less a first timeout and the clock skew. An added or restored shard is told again.

**Cost.** A shard's disk grows while a day stays open, as a ledger's does. One more field in its snapshot.

**Test.** `TestFinishedCycleIsKeptUntilItsDayIsClosed` in `internal/server/gateway`.
