# The first closed day had one leg of a trade

**Found by** an independent test of the money rules.

**Symptom.** The EUR ledger was down during the cluster's first close. The day had USD legs without their EUR legs, and `day verify` failed.

**Cause.** Only the ledgers of one currency agreed on the [horizon](first-day-partial-cycle.md) of expired history, but a trade spans two.

**Fix.** A cycle is left out if it precedes the horizon of any of its ledgers. A ledger that meets a trade with one whose horizon is unknown waits for it.

**Cost.** On the first day only, a ledger waits for the currencies that it has traded with, and reads its journal twice. Waiting for every ledger would be simpler, but would also stop unrelated currencies.

**Test.** `TestFirstDayOmitsCycleThatExpiredOnLedgerOfAnotherCurrency`.
