# Confirmed actions on tokens and members were lost

**Found by** the project's own review. An independent test of the operators' actions showed it.

**Symptom.** A revocation that was confirmed while shard 1 was down was never listed if its gateway died first.

**Cause.** Actions waited in the gateway's memory, and followed their changes as separate commands.

**Fix.** The registry lists an addition, a removal or an issue in the entry that makes it. A revocation carries its action on
the ledgers, and every gateway that reads it has the registry list it, under one key.

**Cost.** A removal that is refused at its second check is listed as a removal and an addition.

**Tests.** `TestRevocationWithoutRegistry`.
