# A close at 24:00 paid the next date's urgent debt first

**Found by** an independent test of earlier testers' leads.

**Symptom.** The ledger paid an urgent debt of the next date 4 ms after midnight. The cut-off followed 171 ms later, with the closing date's debt unpaid.

**Cause.** A ledger starts a value date by its own clock, and a gateway begins the close at its next poll. Only ledgers 1 and 2 knew the schedule.

**Fix.** Every ledger gets a paying schedule with the time zone. From the scheduled time to its cut-off, it releases no later value date, defers the posts of one, and stops its intraday rounds at such a debt.
A paying close that an operator begins before midnight has the same effect.

**Cost.** The next date's urgent debts wait for the close. That wait ends after 5 minutes if no close begins, and once a leg in doubt delays the cut-off, because an outage must not stop a whole value date.
The audit cannot tell an early payment from that of a date which is closed late.

**Tests.** `TestNextValueDateWaitsForCloseAtMidnight`, `TestDebtPostedAfterMidnightJoinsNoCycleBeforeTheCutOff` and `TestNextValueDateStartsIfScheduledCloseDoesNotBegin`.

**Trades.** A test of the fix found that a matched trade of the next value date still took those funds. It now waits for the cut-off too: `TestTradeOfTheNextValueDateWaitsForCloseAtMidnight`.

**Changed and named debts.** A change, or a submitted cycle, took a deferred debt from disk and marked it as due by the ledger's time, and so did a new value date. All three now use the release time.
The completion of a lost leg does not, because the other ledgers have paid. `TestDebtChangedOrNamedAfterMidnightWaitsForTheCutOff`.
