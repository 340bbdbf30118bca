# A batch's items got `NOT_FOUND` behind a pending deposit

**Found by** an independent test of the approval fixes, which compares random batches with a cluster that has no threshold.

**Symptom.** A transfer to the payee of a pending deposit got `NOT_FOUND` as its verdict. So did a post that named that payee, if a later item of the batch added a member. A post could also overtake a held transfer and open its payee's account, so that the transfer succeeded out of order.

**Cause.** The ledger ordered a transfer only by its payer's funds, not by the existence of its payee's account. The gateway resolves a name early if a later item adds a member, and then no longer compared it with the pending deposits' payees.

**Fix.** While an account is missing, a write that opens it and a transfer that requires it do not overtake each other. The gateway also compares the names that it has resolved early.

**Cost** (from the code, not measured). Up to two account look-ups for each item behind a pending one. Such items wait for the decision more often.

**Test.** `TestBatchKeepsItsOrderAroundAMissingAccount`.

## Still open

4 of 675 random batches end differently without a threshold. In each, a later deposit or urgent post changes the balance of a held transfer's payer, because a held item reserves no funds.
Another independent test showed that a held post is accepted if a later deposit of its batch adds its party, because the gateway registers that name in the first call. This fix caused that case. It removed 15 mismatches of about 410 batches, and added 2.

**Test.** `TestKnownIssueLaterDepositDoesNotOvertakeAHeldPost`.
