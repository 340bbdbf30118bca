# A backlog collapsed a slow cluster

**Found by** an independent test of the limits.

**Symptom.** With 80,000 funded cycles waiting and one core, 5,000 settled in 182 s, and 66,000 were refused or refunded. With a lower `max_in_flight_cycles`, all settled in 65 s.
After a pause of its shard, the finder counted 466,349 refusals. The same backlog collapsed the cluster when a client submitted it.

**Cause.** Admission assumed 3,000 cycles/s. The ledgers fell behind, were reported unavailable, and got a cancellation for every cycle. Calls that waited 3 s were sent again,
and a repeated cancellation loads the record that the first one has stored. The finder submitted each refused cycle again after 500 ms, up to 52,500 at a time.

**Fix.** The finder, the gateways and the shards [admit by measured capacity](../../decisions/admission-by-capacity.md). Each round of refusals for an overload halves what the finder
submits without any settlement, down to 93 cycles. That page has the options, the figures and the costs.

**Tests.** `TestInFlightLimitFollowsTheMeasuredRate`, `TestFastClusterTakesABurstWithinFourRoundTrips`, `TestOverloadSlowsResubmission`, `TestSlowLedgerGetsOnlyWhatItAnswersInTime`,
`TestQueuedSubmissionsSettleAsCapacityAllows`, `TestQueuedSubmissionsWithoutCapacityLeaveTheirIDsUnused` and `TestCyclesInDoubtLeaveTheCapacityToOtherLedgers`.
