# No day closed again after an accepted loss

**Found by** an independent test of the operator's tools, and a review of the close.

**Symptom.** Ledger 1 had lost a close from before a ledger's addition, and every later close failed. A lost proposal did the same if another ledger then failed.

**Cause.** The repeated close was extended to the added ledger, which refuses a date before its latest. The [decision on a close](../../decisions/close-without-a-ledger.md#after-an-accepted-loss) assumed that no group forgets.

**Fix.** A close neither extends to nor waits for a ledger that has skipped its date. The first close after a loss needs all three deciders.
Not extending the day was not enough, since a ledger 1 that knows of the addition covers it from the start.

**Tests.** `TestLostDayIsClosedAgainWithoutALedgerThatWasAddedLater`, `TestLostProposalGivesNoSecondClose`.

**Cost.** That one close waits while ledger 1, ledger 2 or shard 1 is down.
