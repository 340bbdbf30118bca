# A day that was closed again had a negative balance

**Found** by an independent test of accepted losses. A completed leg of the next day paid a member, and its repeated transfer fell into the lost day. A close that had begun in the copy paid that day's debts with such funds too.

**Cause.** A leg is dated by its cycle, but a transfer by the ledger's cut-off, and no day was cut off while a leg waited.

**Fix.** Each run of the completion repeats the cut-offs that precede a lost cycle's date, before the ledger admits funding payments. A leg of a later day stops the payments of a begun close.

**Cost.** Such a close pays nothing more, as on any ledger that begins after another's cut-off. Its due debts stay open.

**Tests.** `TestTransferThatALaterLegFundsFallsAfterTheRepeatedCutOff`, `TestCloseInTheCopyDoesNotPayWithALaterLegsFunds`.

## While a leg of the lost day waits

A day is not cut off while one of its own legs waits. A transfer of the next day that was repeated meanwhile still fell into it. The work on that found two more ways to the same result:
the waiting leg itself took a later leg's funds, which an independent test showed too, and a run that completed no later leg, or `--abandon`, left the cut-off to the closers, which a transfer could overtake.

**Fix.** The completion first names the lost days. The ledger follows their later funds as it does between a cut-off and its fence, and answers a payment that needs them with `PAYMENTS_SUSPENDED`.
It also keeps the latest date of a completed leg, so every run and `--abandon` repeat the earlier cut-offs.
Holding back the later legs would need no state, but `--abandon`, which needs no other group, would then leave their cycles split too.

**Cost.** A lost day whose own funding has not been repeated now needs that, and one more run of `complete-legs`. Outside a completion, each claim checks one more empty list.

**Tests.** `TestTransferThatOvertakesALostDaysFundingFallsAfterItsCutOff`, `TestLostLegSpendsNoFundsOfALaterDay`, `TestAbandonedCompletionCutsOffTheDaysBeforeItsLegs`.
