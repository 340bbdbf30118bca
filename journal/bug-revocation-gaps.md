# A revocation left tokens valid

**Found by** the project's own review. Independent tests of tokens showed the first three cases.

**Symptom.** Tokens that a revoked operator's token had issued stayed valid. Without shard 1, the revocation of a mistyped ID
succeeded. While no ledger answered, a revocation had no effect. `revoke --participant` missed a token from a machine whose
clock was ahead.

**Cause.** A token did not name its issuer, only the registry could check an ID, the gateway waited for a ledger before it
refused the token itself, and a member's revocation compared two machines' clocks.

**Fix.** A token names its ancestors, and a revocation of any of them covers it. An ID has a checksum; without the registry,
a revocation of any other ID or of an unknown name takes effect but is `UNAVAILABLE`. The gateway refuses the token first,
and copies the revocation to the ledgers until they have it. A member's revocation also revokes, by ID, each of its listed
tokens that has a later date.

**Cost.** Revoking an operator's token ends the members' tokens that it has issued. Tokens from release 0.3.0 name no
ancestor. An unused token that was signed without a gateway, on a clock that is ahead, is listed nowhere and still escapes.

**Tests.** `TestRevocationCoversDerivedTokens`, `TestRevocationWithoutRegistry`, `TestRevocationWithoutLedgersTakesEffect`
and `TestMemberRevocationCoversTokenOfFastClock`.
