# A ledger's accepted loss splits a cycle between two intact ledgers

**Found by** an independent test of the protocol, on real processes.

**Symptom.** After `cluster accept-loss` on a ledger, an open cycle can split between two intact ledgers while its shard is down, or be called `REFUSED` despite its claims.

**Cause**, from reading. `readReveals` lets the watermark pass the lost interval, and `deriveStatus` ranks a marker on the emptied ledger above claims.

**Open.** It has neither a fix nor a test yet.
