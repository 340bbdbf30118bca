# A member's revocation without the registry claimed to cover every token

**Found by** an independent test of [an earlier fix](bug-late-member-revocation.md), on real processes.

**Symptom.** A gateway whose clock was 60 s ahead issued a token. With shard 1 down, `token revoke --participant` printed
"Revoked every token", and the token still made transfers.

**Cause.** Only the registry lists the tokens with a later date. `RevokeToken` treated two failed reads as an empty list.

**Fix.** The answer then has `unchecked`, and the command prints what it has covered and when to repeat it. The call still succeeds,
because it has revoked every token from a correct clock, and `UNAVAILABLE` would make the SDK retry for as long as the shard is down.

**Left.** Such a token is valid until that repetition, or until it is revoked by its text or ID. By reading, `RemoveMember` also ignores
a failed read of the list, if shard 1 fails just after the call's last membership query. That has not been reproduced.

**Test.** `TestMemberRevocationWithoutTheRegistryIsUnchecked`.
