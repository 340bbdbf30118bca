# A refused removal revoked the member's tokens

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** A counterparty posted a debt during `RemoveMember`. The call was refused, and the member's tokens were revoked
for good.

**Cause.** The revocation came first, because a post with the member's own token would have added it again.

**Fix.** Only an operator adds a removed name again, so the revocation now follows the second check. A repeated call runs
every step.

**Cost.** A token that is signed with the cluster's key no longer brings a removed member back; use `participant add` first.

**Tests.** `TestRefusedRemovalKeepsTokens` and `TestOwnTokenDoesNotUndoRemoval`. The test of the actions now expects the
removal before the revocation.
