# A refund by an inquiry loses the lock reports

**Found by** the simulation, once its outages began while an escrow was held. Not shown on separate processes. Still open.

**Symptom.** The shard is dead, and ledger 2 is 4 s ahead of ledger 1. Ledger 1 is cut off for 70 s, from 400 ms after its first timeout.
Both escrows are refunded in time, but the cycle is `IN_DOUBT` until ledger 1 returns, 13 s past the outcome's bound. No final answer is wrong.

**Cause.** An inquiry starts 3 s after the holding ledger's first timeout, so it can overtake the relay if the clocks are that far apart,
or the relay is that late. Its refund ends the swap, and `applyReveal` drops the lock report of an ended swap. That ledger then never knows
whether the other leg was locked, which separates `REFUNDED` from `REFUSED`. It is a regression of the [inquiries](bug-overdue-escrow.md).

**Option, not built.** An inquiry's evidence could carry the asked ledger's `locked_legs`, and `ReleaseHeldCommand` could store them.

**Test.** `TestKnownIssueRefundByInquiryProvesTheOutcome` in `internal/lab/sim`. With the fix, `TestReachableLedgerProvesTheOutcome`
should also run its first case with an outage of ledger 1.
