# A repeated write closed a debt before its repeated raise

**Found** by an independent test of accepted losses and restores.

A repeated payment settled a remainder, or a repeated reduction closed a debt. The raise after it got `OBLIGATION_CLOSED`, and the debt was lost. A repeated payment beyond the unpaid part got a final rejection.

**Cause.** A lost leg is counted before the writes that preceded it, and only a debt that the leg itself closed could get a remainder.

**Fix.** The ledger tracks the amount of each remainder, and of each debt that a lost leg pays in part. If one closes without a cancellation, a raise opens the next remainder.
A payment beyond the unpaid part gets the retryable `PAYMENTS_SUSPENDED`. Raising the debt for it was rejected, because a new payment would then pay a settled debt again.

**Cost.** Two records in history for each tracked part. A mistaken overpayment of such a debt also gets the retryable code.

**Tests.** `TestRepeatedRaiseFollowsAPaymentThatClosedTheRemainder`, `TestRepeatedRaiseFollowsAReductionThatClosedTheDebt`, `TestRepeatedPaymentKeepsItsIDUntilTheRaiseIsRepeated`.
