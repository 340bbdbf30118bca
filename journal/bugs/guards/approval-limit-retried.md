# The limit on pending approvals was a retryable error

**Found by** a review of the ledger's limits.

**Symptom.** With 10,000 writes awaiting an approval, a further one got `OVERLOADED`, and the SDK repeated it until its timeout.

**Cause.** That limit was left out when the others became `LIMIT_REACHED`.

**Fix.** From version 8 it is `LIMIT_REACHED`. Clients take that code for a verdict, so the ledger stores it under the write's ID.

**Cost.** The refused write needs a new ID, or a post its next attempt. It stores one used ID, as any rejection does.

**Test.** `TestLimitOfPendingApprovalsIsFinal`.
