# A revoked token works on a gateway that reaches only shards

**Found by** an independent test of token revocation, on real processes.

**Symptom.** A gateway that reaches a shard but no ledger accepts a revoked token's submissions and changes of members.

**Cause**, from reading. Only writes to ledgers pass the `revocationGate`.

**Open.** It has neither a fix nor a test yet.
