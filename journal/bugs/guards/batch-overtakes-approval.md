# A batch's later item overtook one that awaited its approval

**Found by** an independent test of the core.

**Symptom.** A batch amended a debt to 5,000 and then to 600. The first item was approved later, so the debt ended at 5,000.

**Cause.** An ordered batch stopped only at a retryable error, and `APPROVAL_PENDING` is neither that nor a verdict.

**Fix.** A later item that changes the same debt or trade, or spends funds that a pending item moves, gets `APPROVAL_PENDING` without being stored. Stopping the whole
batch was simpler, but a batch with ten large deposits would then need ten rounds of approvals.

**Cost** (from the code, not measured). The dependent items must be sent again after the approval.

**Test.** `TestBatchDoesNotOvertakeAWriteThatAwaitsAnApproval`.

**Gaps that a test of the fix found.** A payment that only waited behind a pending write did not hold back its creditor's later items. A post that named the payee of a pending deposit got a final
`NOT_FOUND`, because that name is no member yet. `TestBatchDoesNotOvertakeAPaymentThatWaitsBehindAnApproval`, `TestBatchWaitsForTheMemberThatAnApprovalAdds`.
