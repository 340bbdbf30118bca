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
ancestor.

**What cannot be covered.** `token issue` lists its token at once if the cluster answers, and says so if it does not. Let it sign a token while
the cluster is unreachable, and let that token first be used at a time T after the member's revocation. In E1 it was signed before the
revocation, on a clock that read T. In E2 it was signed at T, on a right clock, to replace the revoked ones. The tokens and the cluster's states are
the same, and the cluster must accept it in E2. `TestKnownIssueMemberRevocationCoversUnusedTokenOfFastClock` shows E1.

**Tests.** `TestRevocationCoversDerivedTokens`, `TestRevocationWithoutRegistry`, `TestRevocationWithoutLedgersTakesEffect`
and `TestMemberRevocationCoversTokenOfFastClock`.

**Superseded.** [Epochs](../../decisions/token-epochs.md) replaced the dated revocation, and removed what this entry leaves open for a member's tokens.
