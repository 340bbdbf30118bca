# A member's revocation without the registry claimed to cover every token

**Found by** an independent test of [an earlier fix](late-member-revocation.md), on real processes.

**Symptom.** A gateway whose clock was 60 s ahead issued a token. With shard 1 down, `token revoke --participant` printed
"Revoked every token", and the token still made transfers.

**Cause.** Only the registry lists the tokens with a later date. `RevokeToken` treated two failed reads as an empty list.

**Fix.** The answer then has `unchecked`, and the command prints what it has covered. The call still succeeds,
because it has revoked every token from a correct clock, and `UNAVAILABLE` would make the SDK retry for as long as the shard is down.

**Test.** `TestMemberRevocationWithoutTheRegistryIsUnchecked`. `RemoveMember` had [the same mistake](removal-without-token-list.md).

## The token stayed valid

**Cause.** Nothing read the list after the call had returned, and a token's date cannot show whether it preceded the call.

**Fix.** The call stores a cutoff among the ledgers' revocations, which every gateway applies to the tokens that it has seen and to the
registry's list. It was first a time, which [depended on the clocks](revocation-cutoff-clocks.md).

**Attempts.** Revoking only the called gateway's verified tokens missed those of other gateways. A cutoff 1 s after the start missed
a token in a test whose ledger was 2 s behind the shard. A design without times, in which a gateway completes the revocation before it
records another token, was rejected: after a partition it would revoke a token that the other side had issued since.

**Tests.** `TestMemberRevocationWithoutTheRegistryCoversUsedTokenOfFastClock`,
`TestMemberRevocationWithoutTheRegistryIsCompletedByARestartedGateway` and `TestCutoffCoversOnlyEarlierTokensOfFastClock`.

## A slow link counted as an outage

**Found by** a review. The read of the list had a timeout of 1 s, and every other request of the registry has 2 s.

**Fix.** Each request of that read has 2 s too. While shard 1 is down, a revocation therefore acts 1 s later.

**Test.** `TestMemberRevocationReadsTheTokenListOverASlowLink`.
