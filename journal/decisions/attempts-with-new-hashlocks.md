# A retry is a new swap with a new hashlock

## Problem

With commit delays of 20-250 ms (mean 135 ms), reserving 8 legs one after another takes about 1.1 s before any lock, and
the target is 1.0 s from posting to SETTLED. The budget by arithmetic, for a cycle that touches the slowest ledger:

| Step | One by one | All at once, two rounds | All at once, one round |
|---|---|---|---|
| Post | 250 | 250 | 250 |
| Reserve | up to 1,500 | 250 | 250 |
| Lock | 250 | 250 | 0 |
| Reveal on the cycle's fastest ledger | about 60 | about 60 | about 60 |
| Other claims | 250 | 250 | 250 |
| Total, without batching (ms) | up to 2,310 | 1,060 | 810 |

Only the last fits. But a cycle that has locked some legs out of order may not wait for another (S1), so on contention
it must let go of escrows that it has already locked, and try again in order.

## Options

1. **Release legs under the same hashlock**, with an attempt number on each leg. A leg could then go from LOCKED back to
   nothing and to LOCKED again. A delayed release from a deposed leader must never hit a leg that the new leader counts
   as locked, "`Cancel` only after ABORT" (S2) no longer holds, and an auditor sees a settled cycle with a refund in it.
2. **Abort, and begin again with a new secret.** Each hashlock has one decision and each leg moves only forward, so S2,
   the model and the audit are unchanged. The cost is one more log entry and a cycle ID that changes; the client's
   submission ID does not, and `superseded_cycle_ids` lists the earlier ones.

Option 2 was chosen without building option 1: the fallback is the rare path, and option 1 saves only part of a round on
it. All attempts share one timeout schedule, so the bound on an outcome does not grow with retries.
[reservation-order.md](reservation-order.md) has the measured comparison of strategies.
