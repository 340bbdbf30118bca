# A day that was closed again had a negative balance

**Found** by an independent test of accepted losses. A completed leg of the next day paid a member, and its repeated transfer fell into the lost day. A close that had begun in the copy paid that day's debts with such funds too.

**Cause.** A leg is dated by its cycle, but a transfer by the ledger's cut-off, and no day was cut off while a leg waited.

**Fix.** Each run of the completion repeats the cut-offs that precede a lost cycle's date, before the ledger admits funding payments. A leg of a later day stops the payments of a begun close.

**Cost.** Such a close pays nothing more, as on any ledger that begins after another's cut-off. Its due debts stay open.

**Tests.** `TestTransferThatALaterLegFundsFallsAfterTheRepeatedCutOff`, `TestCloseInTheCopyDoesNotPayWithALaterLegsFunds`.

## Still open

A day is not cut off while one of its own legs waits, because that leg may spend no later funds. A transfer of the next day that is repeated meanwhile still falls into it.
Holding back the later legs would prevent that, but `--abandon` would then leave their cycles split too.
