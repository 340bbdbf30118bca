# A set-off leg was claimed after its published timeout

**Found by** the black-box check, and confirmed by an independent test of recorded requests on release 0.3.0.

**Symptom.** A Claim command paid a set-off leg 154 ms after its `timeout_ms`. The cycle settled whole.

**Cause.** A set-off leg is claimed exactly when its funding leg is, which times out later. The guard holds it until then, but
`timeout_ms` gave the time of its own position in the cycle.

**Fix.** Under the guard, `timeout_ms` of a set-off leg is that of its funding leg, and in a cycle on one ledger the first timeout.
Without the guard the leg is refunded at its own timeout, which stays the published one. Rejecting the late claim is no fix: the model's
case `set-off-has-own-timeout` then loses cash. As for any leg, a [relay](overdue-escrow.md) of a timely reveal pays after the timeout.

`cycle get`, the console and both `legs.csv` files each computed the timeout from the position. They now take it from
`swap.GetClaimTimeoutMS`, through `Cycle.leg_timeouts_ms` where a participant cannot see the other legs. Only the audit, which
shares no code with the ledger, has its own formula.

**Cost.** None on the ledger. `GetCycle` and `WatchCycle` have one more field.

**Tests.** `TestSetOffLegIsClaimableExactlyUntilItsPublishedTimeout`, `TestCycleShowsTheTimeoutOfASetOffLeg`,
`TestConsoleShowsTheTimeoutOfASetOffLeg`, `TestLossReportHasTheTimeoutOfASetOffLeg` and `TestLegRowHasTheTimeoutOfASetOffLeg`.
