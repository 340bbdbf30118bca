# A refund by an inquiry loses the lock reports

**Found by** the simulation, once its outages began while an escrow was held. Not shown on separate processes.

**Symptom.** The shard is dead, and ledger 2 is 4 s ahead of ledger 1. Ledger 1 is cut off for 70 s, from 400 ms after its first timeout.
Both escrows are refunded in time, but the cycle is `IN_DOUBT` until ledger 1 returns, 13 s past the outcome's bound. No final answer is wrong.

**Cause.** An inquiry starts 3 s after the holding ledger's first timeout, so it can overtake the relay if the clocks are that far apart,
or the relay is that late. Its refund ends the swap, and `applyReveal` drops the lock report of an ended swap. That ledger then never knows
whether the other leg was locked, which separates `REFUNDED` from `REFUSED`. It is a regression of the [inquiries](overdue-escrow.md).

**Fix.** In version 5, each answer has a `LockEvidence`, and the refund stores their union: the known lock reports, and whether one is
permanently missing, without which a `REFUSED` cycle had the same symptom. A report is missing if the asked ledger alone proves `REFUSED`,
or still holds the swap and has a watermark without its report. A ledger with lost data has no missing report: its leg counts as locked.

**Failed attempt.** With those two fields alone, the simulation broke S6: the refunding ledger gave `COORDINATOR_UNAVAILABLE` where the
asked one had the marker `STALE_BALANCE`. The refund therefore copies the marker, as a gateway does.

**Not built.** Applying a late report to the archived swap costs a history read for each report, and fails if the outage precedes the relay.

**Cost.** About 10 bytes for each swap of an answer and of a refund.

**Related.** A [shard's cancellation](cancellation-drops-lock-reports.md) can also end a swap before the reports arrive.

**Tests.** `TestRefundByInquiryProvesTheOutcome`, the outage of ledger 1 in `TestReachableLedgerProvesTheOutcome`, and five cases of
`TestHeldEscrowIsRefundedOnTheEvidenceOfReachableLedgers` fail without the fix. The ledger's `TestLockReport…` cover what is not missing.
