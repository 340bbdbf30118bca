# A token that was issued during a removal was revoked, although its subject stayed a member

**Found by** an independent test of the gateway's fixes.

**Symptom.** `IssueToken` added a name again during its `RemoveMember`. Both calls succeeded, and the new token was refused.

**Cause.** The revocation had become the removal's last step, 1.5 s after the name was removed.

**Fix.** The removal reads the registry again before it revokes. If the name is a member, it revokes only the tokens
that predate it. A first attempt failed the call instead, after which a retry would remove the member again. Only a token that
is issued between that read and the revocation's own read of the tokens can still be revoked with the earlier ones.

**Cost.** One more read of the registry.

**Test.** `TestAdditionDuringRemovalKeepsItsToken`.
