# The repetition of a second void reopened a rejected one

**Found by** an independent test of the fix that gave a withdrawal one approval for its voids.

**Symptom.** Two requests to void one withdrawal got the same pending approval, which an operator rejected. The repetition of the second request stored a new approval, and its approval returned the funds.

**Cause.** The second request was answered with the first one's approval, but nothing was stored under its request ID, so the decision never became its verdict.

**Fix.** The second request gets a stored `PERMISSION_DENIED` that names the pending approval, also within one batch. Keeping the joined request IDs with the approval was considered: it needs new, bounded state in the snapshot and a reservation of each ID.

**Cost.** The second request stays refused if the first is approved; the withdrawal's state shows the result.

**Test.** `TestWithdrawalHasOneApprovalThatEndsWithIt`, `TestDecisionsOnWithdrawalsShowTheirTrueResult`.
