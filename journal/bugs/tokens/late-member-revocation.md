# An abandoned revocation ended the replacement token

**Found by** an independent test of [an earlier fix](revoked-operator-without-ledgers.md), on real processes.

**Symptom.** `token revoke --participant` moved from a gateway without ledgers to another, and succeeded. The next token worked until the
partition healed, and was then revoked everywhere.

**Cause.** The first gateway waited 3 s for a ledger, and only then dated the revocation and listed the member's tokens.

**Fix.** Both are the call's first step.

A second test found that this missed a token from a fast clock if the registry answered only during the wait. After a failed first read, the
call now reads the list again, and is `UNAVAILABLE` if it has such a token. The client's repetition revokes it.

**Cost.** While shard 1 is down, a revocation acts on its own gateway up to 2 s later, still before the answer.

**Tests.** `TestMemberRevocationThatWaitsForALedgerEndsNoLaterToken` and `TestMemberRevocationCoversATokenThatTheRegistryListsLate`.

## A delay before the gateway

**Cause.** As with [`RemoveMember`](../members/late-removal.md#a-delay-before-the-gateway), such an attempt equalled a second revocation.

**Fix.** The same rule, but the hash is an entry among the ledgers' revocations, because the call must work without the registry.
An attempt dates its revocation and then reads the ledgers. If the hash is absent, that date precedes the call's success.

**Cost.** One more read and one more write of each ledger, and 1 s while a ledger is down. A gateway that reaches no ledger with the hash
cannot know it. If it reaches none at all, its provisional revocation refuses the later token on that gateway until a ledger answers.
It cannot tell the repetition from a new revocation, which must act without the ledgers. `TestKnownIssueRepeatedRevocationWithoutItsLedgersEndsNoLaterToken` shows it.

**Tests.** `TestRevocationThatIsDelayedBeforeItsGatewayEndsNoLaterToken` and `TestFinishedRevocationEndsNoLaterToken`.

**Superseded.** [Epochs](../../decisions/token-epochs.md) replaced the dated revocation, and removed what this entry leaves open for a member's tokens.
