# A member's revocation outlasts a short deadline during two outages

**Found by** a review of the project's own records.

**Symptom.** With shard 1 and one of two ledgers killed, `RevokeToken` for a cached member answers after 7.0 s. A call with a deadline of 5 s gets no answer.

**Cause.** It waits in turn for the token list (2 s), the ledgers' request IDs (1 s), their commits (3 s) and a second list (1 s). The order of the first
three keeps a [repetition from ending a later token](late-member-revocation.md). A name that the gateway has not cached adds its look-up.

**Attempt.** The first list got a fifth of the time until the caller's deadline, and the commits and the second list half of the rest each. The call then met
a deadline of 5 s. But with only a ledger paused for 3.3 s, it answered after 3.0 s with that ledger as unreachable, where the present code has its commit after
3.3 s. The [cutoff](revocation-cutoff-clocks.md) omits an unreachable ledger, and the finished request ID keeps a repetition from adding it.
So a short deadline would weaken the revocation, and the change was not kept.

**Test.** `TestKnownIssueRevocationWithoutShard1AndALedgerMeetsItsDeadline`.

**Superseded.** [Epochs](../../decisions/token-epochs.md) replaced the dated revocation, and removed what this entry leaves open for a member's tokens.
