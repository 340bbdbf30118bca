# A repeated `--request-id` printed a removal or a revocation that did not happen

**Found by** an independent test of the member calls' request IDs.

**Symptom.** `participant remove` and `token revoke --participant` with a used ID printed "Removed" and "Revoked every token", although
the readmitted member and its new token stayed. If that member had funds, the repetition was `INVALID_ARGUMENT`. A repeated
`RevokeToken` that also had `token` succeeded and ignored it.

**Cause.** The responses had no `duplicate`. The check for funds preceded that of the ID, and the check of the fields followed it.

**Fix.** Both responses have `duplicate`, and the commands print "Already applied" and what still holds. A removal's first read of the
registry checks the ID.

**Cost.** One read of the history for each removal.

**Tests.** `TestRepeatedMemberCommandPrintsADuplicate`.
