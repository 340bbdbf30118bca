# A repeated cancellation overtook the writes that it had followed

**Found by** an independent check of a record, with accepted losses under load.

**Symptom.** A member had paid 400 of a debt and cancelled the rest. Repeated in order while another pair's leg waited, the payment was deferred, and the cancellation wrote off everything.
With the shard lost too, a cancellation removed the debt of a leg whose parties were unknown, and its cycle stayed split. In a second case, the guess of one cycle's middle member took the only debt of another cycle.

**Cause.** The ledger deferred every payment, but only the cancellations of pairs with a known waiting leg. The search gave each cycle its likeliest member, in one pass.

**Fix.** No debt is cancelled while the ledger awaits its legs; a cancellation never funds one.
A test of that fix showed that the finder then netted the debt before its cancellation could be repeated. So the end of the completion puts a hold on each such debt. An earlier hold would keep it from an inferred leg.
The search repeats, for up to 16 rounds, with the cycles that found no parties first, and keeps the round that completes most.

**Cost.** Members cannot cancel debts on that ledger until `complete-legs` has succeeded.
The rounds at first made `accept-loss` take over 400 s instead of 40 s with 8 cycles of 8 hops, as an independent test showed. The search now skips members from which no chain leads to the next known party, and starts no round after 10 million guesses.

**Tests.** `TestRepeatedCancellationDoesNotOvertakeAWaitingPayment`, `TestGuessOfOneCycleLeavesTheOnlyDebtOfAnother`, `TestGuessIsFoundBehindManyDebtsThatLeadNowhere`.

## Reductions, and confirmed debts

A test of the holds found three more orders. A deferred reduction applied after its later raise, or after a cycle had paid the old amount. The cancellation of a confirmed debt got a stored `CONFIRMED`, because its payment was deferred.

Reductions are no longer deferred. A repeated one is never below what its debt had paid, and the completion raises a named debt that a new one has left too small. A confirmed debt's cancellation is deferred too, and the debt is held
if its creditor has consented to a write-off and a payment of it was deferred. A further test showed that without the second condition, any refused cancellation left a hold. A debtor that never repeats its payment still keeps one. A new reduction can keep an inferred leg waiting until it is undone.
`TestRepeatedAmendmentsKeepTheirOrderWhileALegOfTheirPairWaits`, `TestCancellationOfAConfirmedDebtAwaitsItsDeferredPayment`.

The same test then showed a debtor's hold of such a debt with a stored `CONFIRMED`, and a payment that was refused before the legs were listed and so not recorded. The hold now waits like a cancellation,
and every refused payment is recorded (`TestHoldOfAConfirmedDebtAwaitsAPaymentThatPrecedesTheListOfLegs`).

A further test showed that this had made a release overtake its deferred hold, so the debt stayed held. A release that lifts no hold now waits too, at the cost of one look-up. Deferring every release was rejected, because a waiting leg may need one.
`TestReleaseDoesNotOvertakeItsDeferredHold`. At first, deferred holds and cancellations shared one set, so an applied hold erased a cancellation (`TestHoldAndReleaseKeepADeferredCancellation`).

Every one of these faults comes from deferring some repeated writes and applying others. A queue in the ledger that applies the deferred ones in order at the end of the completion would remove the class, and was not built.

## A withdrawal's confirmation

The same check saw repeated confirmations get a stored `NOT_FOUND` while their withdrawals were deferred, so a paid withdrawal stayed pending. In a recovery, the confirmation of an unknown withdrawal now waits too.
It costs one look-up. `TestRepeatedConfirmationKeepsItsIDUntilItsWithdrawalIsRepeated`.

## Still open

No group knows whether a write has preceded or followed an inferred leg. So that leg can pay a debt whose earlier cancellation waits, and a later hold or postponement that is repeated keeps its debt from it
until that is undone (`TestKnownIssueInferredLegPaysADebtWhoseLaterHoldIsRepeated`). The first is a price of the fix above, which prevents a split cycle. Preferring debts without such a write was not built.

A guess is paid at once, so one from an earlier run, before every post was repeated, can still take another cycle's debt. A further debt of that pair then completes the cycle.

A confirmation that withdraws the creditor's consent overtakes a deferred hold, which is then refused (`TestKnownIssueConfirmationDoesNotOvertakeADeferredHold`). Deferring it too was rejected: a later amendment would overtake it, and its terms would no longer match.
