# The repetition of a refused submission got ID_CONFLICT

**Found by** an independent test of clients' histories, on separate processes.

**Symptom.** A shard refused a cycle whose only ledger was down. Long after that ledger's return, the shard went down. A reuse of the ID was
then `REFUSED`, and the unchanged submission got `ID_CONFLICT`, until the shard returned.

**Cause.** The cycle had ended without a marker, so the reuse's marker looked like the first use.

**Fix.** The shard's leader keeps such markers, and sends them when their ledger returns. The first fix did so only if all of a cycle's ledgers
were down. An independent test of it showed the same symptom with one of two, so each unavailable ledger now gets the outcome's reason.

**Cost.** Up to 50,000 markers in memory for each unavailable ledger. A late marker also [expires late](bug-late-marker-outlives-id.md).

**Tests.** `TestRefusalWithoutALedgerGetsItsMarkerAfterTheOutage`, `TestRefusalWithoutOneOfItsLedgersGetsThatMarkerAfterTheOutage`.

## Still open

A marker is lost with that leader, with its one call, or beyond the bound (`TestKnownIssueDeferredMarkerSurvivesALeaderChange`). Keeping
the cycles in the replicated state would let an outage grow it without a bound. Nothing helps if the shard stops before the ledger returns.
By reading, no marker is deferred if the shard derives the refusal from the ledgers: after a gateway's marker, or with distant clocks.
