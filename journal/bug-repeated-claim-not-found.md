# A repeated claim was NOT_FOUND, although it had paid

**Found by** an independent test of participants' claims.

**Symptom.** `ClaimLeg` without the optional `submission_id` returned CLAIMED, and its repetition the final error `NOT_FOUND`.

**Cause.** A claimed swap leaves memory, and the journal is indexed by submission ID. The gateway did not search by the hashlock,
which only a timeout, a relay or a claim of leg 0 had indexed.

**Fix.** From version 5 such a claim indexes its hashlock too, and the gateway looks a `NOT_FOUND` up by it. A later leg that the shard has
claimed is still found only with its `submission_id`; no attempt of the caller has then applied.

**Cost.** One key for each such claim, and one query for a wrong secret.

**Tests.** `TestClaimWithoutSubmissionIDIsFoundByItsHashlock` and `TestRepeatedClaimNeedsNoSubmissionID`.

## Still open

`TestKnownIssueLaterLegThatTheShardClaimedIsFoundByItsHashlock` shows the later leg. On a running cluster, its payee gets "the secret opens
no hashlock" for the right secret. Not tried: index the hashlock at the shard's claims too, for one more key on each further ledger of every
cycle.
