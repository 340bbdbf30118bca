# A write that awaited its approval executed without it, or lost its ID

**Found by** an independent test of the core, from a lead of an earlier one.

**Symptom.** A payment in full awaited an approval, netting lowered the debt below the threshold, and its repetition paid at once; the approval was then rejected although the money had moved. A small deposit took the bank reference of a pending large one, which could then never be credited.

**Cause.** The ledger looked for a stored write only if the new one was large.

**Fix.** Every write of an operator is first compared with the stored write that has its ID, whatever its amount or the threshold. A member's own write still applies, because it needs no approval.

**Cost** (from the code, not measured). One comparison with the stored approvals for each write of an operator.

**Test.** `TestIDThatAwaitsAnApprovalTakesNoOtherWrite`.
