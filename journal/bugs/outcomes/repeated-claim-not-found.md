# A repeated claim was NOT_FOUND, although it had paid

**Found by** an independent test of participants' claims.

**Symptom.** `ClaimLeg` without the optional `submission_id` returned CLAIMED, and its repetition the final error `NOT_FOUND`.

**Cause.** A claimed swap leaves memory, and the journal is indexed by submission ID. The gateway did not search by the hashlock,
which only a timeout, a relay or a claim of leg 0 had indexed.

**Fix.** From version 5 such a claim indexes its hashlock too, and the gateway looks a `NOT_FOUND` up by it.

**Cost.** One key for each such claim, and one query for a wrong secret.

**Tests.** `TestClaimWithoutSubmissionIDIsFoundByItsHashlock` and `TestRepeatedClaimNeedsNoSubmissionID`.

## A later leg that the shard has claimed

Its payee still got "the secret opens no hashlock" for the right secret, and its payer's `LockLeg` was `NOT_FOUND`. The gateway now gets
the submission ID from the shards or the other ledgers. An index would have cost a key on each ledger of every cycle, and missed earlier claims.

A wrong secret without `submission_id` costs a query of each group, and is `UNAVAILABLE` while a shard and a ledger are both down. The
test is `TestLaterLegThatTheShardClaimedNeedsNoSubmissionID`.
