# A removed member kept a token from a fast clock

**Found by** a review of [an earlier fix](revocation-without-registry.md). It was reproduced with gateways and replicas in one process.

**Symptom.** `RemoveMember` succeeded, and a listed token that was dated an hour ahead stayed valid.

**Cause.** Only the registry's list shows such a token. The call took a failed read of the list for an empty one. If an operator added the
name again during the call, it did not read the list at all.

**Fix.** The call reads the list before the removal, and revokes those tokens if the name is added again. If that read or the one after the
removal fails, the answer is `UNAVAILABLE`, and the repetition revokes the token.

**Cost.** One more query of shard 1, which the call already needs.

**Tests.** `TestRemovalWithoutTheTokenListIsUnavailable` and `TestAdditionDuringRemovalKeepsNoEarlierTokenOfFastClock`.
