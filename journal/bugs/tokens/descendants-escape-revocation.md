# Tokens escaped the revocation of their issuer in two ways

**Found by** an independent test of the gateway's fixes.

**Symptom.** An hour after an operator's token had expired, its ID was `NOT_FOUND`, so the tokens that it had issued could
not be revoked with it. A token that a gateway of release 0.3.0 renewed during the upgrade stayed valid, and was listed as
revoked.

**Cause.** The registry drops an expired token's record. The old gateway signs only the claims that it knows, and so not the
ancestors.

**Fix.** An ID is also known if a listed token has it as an ancestor. A revocation also revokes each listed descendant by its
own ID, and a record keeps its ancestors. If shard 1 does not answer within 1 s, only the ancestors in the tokens count; a
repetition completes it.

**Cost.** Revoking an ID scans the registry's tokens, and stores an entry for each descendant.

**Tests.** `TestUnlistedIssuerIsRevocableByID` and `TestRevocationCoversRenewalWithoutAncestors`.
