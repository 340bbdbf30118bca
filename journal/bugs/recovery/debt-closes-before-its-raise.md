# A repeated write closed a debt before its repeated raise

**Found** by an independent test of accepted losses and restores.

A repeated payment settled a remainder, or a repeated reduction closed a debt. The raise after it got `OBLIGATION_CLOSED`, and the debt was lost. A repeated payment beyond the unpaid part got a final rejection.

**Cause.** A lost leg is counted before the writes that preceded it, and only a debt that the leg itself closed could get a remainder.

**Fix.** The ledger tracks the amount of each remainder, and of each debt that a lost leg pays in part. If one closes without a cancellation, a raise opens the next remainder.
A payment beyond the unpaid part gets the retryable `PAYMENTS_SUSPENDED`. Raising the debt for it was rejected, because a new payment would then pay a settled debt again.

**Cost.** Two records in history for each tracked part. A mistaken overpayment of such a debt also gets the retryable code.

**Why that payment is not accepted at once.** The copy has a debt of 30, and the completed leg pays 30. In one history, the ledger has lost a payment of 10 and a raise to 50.
In another it has lost neither, and the debtor sends that payment for the first time, or repeats one that the closed debt had rejected. The ledger's state, the other groups' records and the request
are equal in both, so the answer is too. Accepting it pays 40 for a debt of 30 in the second, and rejecting it finally loses a payment in the first. Only a retryable answer is right in both.

That was first listed as impossible to fix, but the requests are equal only because a confirmation carries no proof. A signed receipt, which the repetition presents, would tell the two apart. It was not built:
`TestKnownIssueRepeatedPaymentIsAcceptedBeforeTheLaterRaise`.

**Tests.** `TestRepeatedRaiseFollowsAPaymentThatClosedTheRemainder`, `TestRepeatedRaiseFollowsAReductionThatClosedTheDebt`, `TestRepeatedPaymentKeepsItsIDUntilTheRaiseIsRepeated`.
