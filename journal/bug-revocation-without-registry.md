# A member's revocation without the registry claimed to cover every token

**Found by** an independent test of [an earlier fix](bug-late-member-revocation.md), on real processes.

**Symptom.** A gateway whose clock was 60 s ahead issued a token. With shard 1 down, `token revoke --participant` printed
"Revoked every token", and the token still made transfers.

**Cause.** Only the registry lists the tokens with a later date. `RevokeToken` treated two failed reads as an empty list.

**Fix.** The answer then has `unchecked`, and the command prints what it has covered and when to repeat it. The call still succeeds,
because it has revoked every token from a correct clock, and `UNAVAILABLE` would make the SDK retry for as long as the shard is down.

**Test.** `TestMemberRevocationWithoutTheRegistryIsUnchecked`. `RemoveMember` had [the same mistake](bug-removal-without-token-list.md).

## Still open

Such a token is valid until that repetition, or until it is revoked by its text or ID, although it has been used and the registry lists it.
The member's revocation covers only the tokens dated up to its own time, and nothing reads the list after the call has returned.

**Fix to try.** A gateway that makes or reads a member's revocation revokes by ID the postdated tokens that it had verified before it.
A gateway that restarts forgets those, so the revocation also needs a stored flag that makes a gateway read the list when shard 1 returns.
Both steps must exclude the tokens that were issued after the revocation, which their dates cannot show.

**Attempt.** Revoking the member's tokens in `tokenRegistry.verified` of the called gateway makes the test's check pass. It is not applied:
it misses the tokens that only another gateway has verified, and has had no other test.

**Test.** `TestKnownIssueMemberRevocationWithoutTheRegistryCoversUsedTokenOfFastClock`.
