# Job leases beside faults

## Problem

One gateway at a time sweeps a ledger's trades, and plans a currency's moves. That gateway [kept its lease without the shard](../bugs/moves/cut-gateway-keeps-leases.md),
and [waited for every swap and every ledger](../bugs/moves/move-in-doubt-stalls-rounds.md). A ledger checks a move's consent and funds, but not that the cash is spare, so two plans from one state take the cash of due debts.

## Design

**An impeded holder yields.** After a round in which a ledger was silent or a swap ended without its shard, it releases the lease (`VersionLeaseRelease`) and claims none for 1.5 s, at most once in 3.3 s.
A gateway that reaches everything then keeps the lease. If a group is down for all, they take turns.

**Moves need the lease on each ledger of their plan.** The first ledger is claimed first, and a partial grant is released. A close uses the same job as the day's moves, and a holder checks its lease again before it submits.

**A round waits 3 s for its next answer.** A swap with a ledger that is down is then ignored. The accounts of any other swap in flight stay out of the day's plans, and a close waits for it. A holder with such a swap does not yield.

**A silent ledger costs one timeout.** `joblease.Reader` then fails at once, and probes it in the background.

**A close's state outlasts its errors:** the last debt that counts, the rounds, and the minute without progress. At most 15 s between a gateway's turns count toward that minute, so one turn cannot end a close on which another gateway makes progress.
Starting the minute anew after such a gap was tried first: with three gateways and no shard, one of two closes had no cut-off after 150 s.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| The lease goes to the gateway that reaches more groups, as the finder's does | Gateways notice one outage at different times, so they would preempt each other with swaps in flight. |
| An impeded holder stops renewing | A real outage would stop the healthy ledgers for 10 s at each turn. |
| The ledger checks that the cash is spare | It has no sum of an account's due debts. Sending one in the leg would show it to the payee. |
| Every round releases the lease | Each gateway would scan every debt and trade. |

## Cost

A lease command for each ledger every 3.3 s, instead of one. A close with `always` accounts waits up to one round of the day's moves for the lease. With a single gateway, an outage skips one round in four.
If a swap in doubt settles after its member's need was covered from another ledger, the member has moved more than it needed.
