# A rejected void applied through a second approval

**Found by** an independent test of the console.

**Symptom.** Each click on Void above the threshold stored another approval. One was rejected and the other approved, so the funds returned. A confirmation left the approval listed.

**Cause.** An approval is keyed by its request ID, and nothing tied it to the withdrawal.

**Fix.** From `VersionVoidApprovals` on, a further void is [refused](void-reopened-by-repetition.md), and a decision of the withdrawal rejects it. A request ID that the console derives from the withdrawal was considered: it would not bind the CLI, and one rejection would bar every later void. The row shows the pending void.

**Cost.** A decision of a withdrawal scans the ledger's pending approvals, at most 10,000. Approvals that version 7 has stored twice stay separate.

**Test.** `TestWithdrawalHasOneApprovalThatEndsWithIt`, `TestDecisionsOnWithdrawalsShowTheirTrueResult`.
