# `ID_CONFLICT` beside a pending approval could still become a success

**Found by** an independent test of the fix for [a member's reuse of a pending ID](member-reuses-pending-id.md).

**Symptom.** A trade with `slice_count=1` conflicted with a pending one with `slice_count=0`, and succeeded after the approval. A post with other fields and another `attempt` applied beside a pending post.

**Cause.** A write was compared with the pending one by its whole request, but with an applied one by its terms. A post's approval was found only by its attempt.

**Fix.** From version 8 both comparisons use the same digests, and an index finds a pending post whatever its attempt. Other fields in a later attempt get `APPROVAL_PENDING`:
`ID_CONFLICT` would not be final, because they apply if the approval is rejected. The approval's ID keeps the attempt, so that a new attempt is reviewed anew.

**Cost.** One map entry for each pending post, rebuilt from the snapshot. While an approval is pending, a post takes a map look-up in place of a hash. That was not measured.

**Tests.** `TestSameTermsDoNotConflictWithAPendingTrade` and `TestOtherAttemptDoesNotOvertakeAPendingPost`.
