# A batch's items got `NOT_FOUND` behind a pending deposit

**Found by** an independent test of the approval fixes, which compares random batches with a cluster that has no threshold.

**Symptom.** A transfer to the payee of a pending deposit got `NOT_FOUND` as its verdict. So did a post that named that payee, if a later item of the batch added a member. A post could also overtake a held transfer and open its payee's account, so that the transfer succeeded out of order.

**Cause.** The ledger ordered a transfer only by its payer's funds, not by the existence of its payee's account. The gateway resolves a name early if a later item adds a member, and then no longer compared it with the pending deposits' payees.

**Fix.** While an account is missing, a write that opens it and a transfer that requires it do not overtake each other. The gateway also compares the names that it has resolved early.

**What still differs.** 4 of 675 random batches end differently without a threshold. In each, a later deposit or urgent post changes the balance of a held transfer's payer. A held item reserves no funds, so its result is true of the balance at its repetition.

**Cost** (from the code, not measured). Up to two account look-ups for each item behind a pending one. Such items wait for the decision more often.

**Test.** `TestBatchKeepsItsOrderAroundAMissingAccount`.
