# A leg that waited on one ledger stopped every ledger's close

**Found by** an independent test of accepted losses.

**Symptom.** With ledger 3 down, the others closed a day in 2 s. After its `accept-loss` with a waiting leg, they stayed `BEGUN` for as long as that leg waited.

**Cause.** The ledger answered the calendar's read, so it counted as active, and then refused every step.

**Fix.** The closers continue without a ledger that awaits its lost legs, as they do without one that has a cycle in doubt. From version 8 on, such a ledger still stores proposals, because the first close after a loss
of ledger 1 or 2 needs both. Two rules had assumed that the lead ledger has every day: the one that recognises the cluster's first day now asks all ledgers, and no overdue day closes by that ledger's last cut-off.

**Cost.** Nothing measurable: one flag in the calendar's read.

**Test.** `TestOtherLedgersCloseWhileOneAwaitsItsLostLegs`.

## The readers still waited

**Found by** an independent test of the fix.

**Symptom.** `day close` never ended while the leg waited. `day statement` and `day unpaid` did not find the day that the other ledgers had closed, and without a date they printed the previous one with exit status 0.

**Cause.** Only the closer knew of such a ledger. The readers asked whether a ledger had answered.

**Fix.** `Calendar.isAbsent` serves both. With `allow_partial`, a day names its absent ledgers in `unreachable_ledgers`, and has the phase that the closer uses. That also leaves out a ledger whose paying close waits for a leg
meanwhile, which had kept `day close` at `BEGUN` during an outage. A new field would have let an earlier client take such a `CLOSED` for final. Without `allow_partial`, `CloseDay` begins the close and answers `UNAVAILABLE`.

**Cost.** `day close` first spends the SDK's 15 s of retries, as during an outage.

**Tests.** `TestDayCommandsServeTheOtherLedgersWhileALegWaits` and `TestPartialDayHasThePhaseOfTheActiveLedgers`.

A further test noticed that `day preview` listed such a ledger as if it took part. The ledger now answers a preview with `UNAVAILABLE`, so `allow_partial` names it. The command then prints the others and exits with 1, also during an outage.
