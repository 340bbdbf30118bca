# An abandoned revocation ended the replacement token

**Found by** an independent test of [an earlier fix](bug-revoked-operator-without-ledgers.md), on real processes.

**Symptom.** `token revoke --participant` moved from a gateway without ledgers to another, and succeeded. The next token worked until the
partition healed, and was then revoked everywhere.

**Cause.** The first gateway waited 3 s for a ledger, and only then dated the revocation and listed the member's tokens.

**Fix.** Both are the call's first step.

A second test found that this missed a token from a fast clock if the registry answered only during the wait. After a failed first read, the
call now reads the list again, and is `UNAVAILABLE` if it has such a token. The client's repetition revokes it.

**Cost.** While shard 1 is down, a revocation acts on its own gateway up to 1 s later, still before the answer, and a member's takes 1 s longer.

**Left.** As with [`RemoveMember`](bug-late-removal.md), an attempt that is delayed before its gateway starts it looks like a new call.
Its bytes equal those of a second revocation, which must apply, so a fix needs a new request field. Issuing another token restores access.
The expected failure `TestKnownIssueRevocationThatIsDelayedBeforeItsGatewayEndsNoLaterToken` shows it.

**Tests.** `TestMemberRevocationThatWaitsForALedgerEndsNoLaterToken` and `TestMemberRevocationCoversATokenThatTheRegistryListsLate`.
