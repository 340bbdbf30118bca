# A second loss report lifted a suspension on an added ledger

**Found by** an independent test of [an earlier fix](reapply-inherited-controls.md), with two restores of one backup.

**Symptom.** After both reports in their order, a member that was suspended on all ledgers could pay on the added one.

**Cause.** The first `cluster reapply` had lifted the inherited suspension, for the writes that preceded it. That command entered the second
report. Its ID names the first restored cluster, so it was new in the second, where the suspension after it was a duplicate.

**Fix.** A line in which a run has set a control counts as a duplicate if the ledger already has a later line for that control.

**Cost.** One more pass over the file of an added ledger.

**Test.** `TestSecondLossReportLiftsNoSuspensionOfAnAddedLedger`.
