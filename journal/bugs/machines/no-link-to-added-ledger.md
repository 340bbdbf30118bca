# A cycle on an added ledger had no outcome after an interrupted addition

**Found** by an independent test of growth and repair.

**Symptom.** `cluster add ledger` ended before it had restarted the coordinators. A cycle on that ledger stayed `IN_DOUBT`, and the others were refused.

**Cause.** The shard's policy followed the stored settings, but its driver kept the links of its start.

**Fix.** The driver adds a link for each new ledger, and follows its notices. Rebuilding it within a term stays [unsafe](../../decisions/growth.md#who-learns-of-a-new-node-and-when).

**Cost** (from the code, not measured). One link for each added ledger, as for the initial ones.

**Tests.** `TestRunningDriverSettlesOnAnAddedLedger`.
