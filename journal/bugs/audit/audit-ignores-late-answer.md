# The audit failed an outcome that a ledger's outage explained

**Found by** an independent test of the audit under two outages.

**Symptom.** A ledger returned 2 s after a cycle's bound, and a gateway answered at once. The shard returned 43 s later.
`cervane audit --outage` failed `outcome_bound`, although the declared outage explained the answer's delay.

**Cause.** The audit discarded a recorded answer time after the bound, and judged the shard's later time instead.

**Fix.** It takes the earlier of the two times. A time after the bound still needs an outage that explains it.

**Cost.** None.

**Test.** `TestAnswerAfterTheBoundCountsIfItPrecedesTheShardsTime`.

## Still open

A look-up after the bound is not recorded, so the audit still fails if the submission's gateway had stopped too. Recording it has not been
tried: while a shard is down, the first read of each old cycle would then be a write. `TestKnownIssueLookUpAfterALedgersOutageIsRecorded`.
