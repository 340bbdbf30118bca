# A settled cycle reads as IN_DOUBT

**Found by** an independent test of the protocol, on real processes.

**Symptom.** A `SETTLED` cycle reads `IN_DOUBT` if a ledger that its shard could not reach then stops.

**Cause**, from reading. `deriveStatus` needs every leg's view, and takes no recorded answer as evidence.

**Open.** It has neither a fix nor a test yet.
