# The audit missed a half-paid trade without an event in its period

**Found by** a review of the project's own records.

**Symptom.** After an accepted loss, the manual advises a later `--since`. That audit passed although a trade still lacked its lost leg.

**Cause.** The audit knew trades only from their events.

**Fix.** On a ledger that has accepted a loss, it lists the trades with pending slices, and then the open legs. A trade fails unless it has an open leg, or an event of one since the listing began.

**Cost.** It reads that ledger's matched trades.

**Test.** `TestListedTradeWithPendingSlicesNeedsALeg`.
