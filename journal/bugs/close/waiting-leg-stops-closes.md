# A leg that waited on one ledger stopped every ledger's close

**Found by** an independent test of accepted losses.

**Symptom.** With ledger 3 down, the others closed a day in 2 s. After its `accept-loss` with a waiting leg, they stayed `BEGUN` for as long as that leg waited.

**Cause.** The ledger answered the calendar's read, so it counted as active, and then refused every step.

**Fix.** The closers continue without a ledger that awaits its lost legs, as they do without one that has a cycle in doubt. From version 8 on, such a ledger still stores proposals, because the first close after a loss
of ledger 1 or 2 needs both. Two rules had assumed that the lead ledger has every day: the one that recognises the cluster's first day now asks all ledgers, and no overdue day closes by that ledger's last cut-off.

**Cost.** Nothing measurable: one flag in the calendar's read. The day as a whole is `CLOSED` only after the completion, so `day close` waits for that.

**Test.** `TestOtherLedgersCloseWhileOneAwaitsItsLostLegs`.
