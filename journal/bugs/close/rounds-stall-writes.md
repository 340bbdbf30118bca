# A paying close stalled writes near the limit

**Found by** an independent test on separate machines. Without a fault, single writes took 7 s, and netting nearly stopped for 15 s.

**Cause.** Every gateway requests rounds of 20,000 debts from every ledger at once, and no write applies during a round. Its 100 ms of CPU time lasted up to 2.9 s once all replicas competed
for saturated cores, and each further gateway queued another round.

**Fix.** From version 8 on, a gateway names the size of each round. It starts at 5,000 debts, and doubles up to 20,000 while a round takes under 150 ms more than the ledger's fastest day command.

## Measured

The standard profile with three gateways, `bench tiered` with 40,000 members, and all of it on 3 cores of a busy machine, with data in memory. One run each. The slowest write is a deposit on ledger 1 or 2.

| Postings/s, and their duration before the close | Design | Slowest write | Until the last cut-off |
|---|---|---|---|
| 15,000 for 90 s | Before | 3.1 s, and a read of the days failed | 12.3 s |
| | **From 5,000 debts** | 1.7 s | 11.0 s |
| | From 1,250 debts | 2.2 s | 24.9 s |
| 13,000 for 35 s | Before | 1.6 s | 2.6 s |
| | From 1,250 debts | 0.6 s | 3.8 s |
| | Fewer ledgers at a time | 1.7 s | 13.4 s |

My first guess was to limit the ledgers that pay at a time, with a window that followed the rounds' durations. A single round was still slow on saturated cores. And each round makes the found cycles
in flight on its ledger stale, so spreading the rounds prolonged the refusals. The smallest rounds lose too: each costs a commit, which is slow under overload.

**Cost.** A ledger needs two rounds to reach its full size. With scarce funds, smaller rounds [book more partial payments](../../decisions/close-payments.md#measured).

**Tests.** `TestRoundHasTheRequestedSizeFromVersion8On`, `TestRoundSizeFollowsTheLedgersSpeedAndNotItsDistance`.

## Still open

Netting still nearly stops while a saturated cluster pays: for 14 s in the run above, with a p99 of 11 s. The close pays the same debts, and takes the CPU time. The finder keeps submitting cycles that turn out stale.
Pausing it during the rounds would free that time, and was not tried. In one run before the fix, cycles outlasted the first drain, and the cut-offs spread over 15 s or more.

## Disk

The same test saw 1,200 bytes of disk for each posting with its close, and compared that with 690 in the sizing table. The table's next row adds 830 for the statements, and another 87 for the used ID, so that is no bug.
Here 1.1 million postings took 1,900 bytes each in history and statements, after a close that paid every open debt, with 187,000 accounts. Its payments are history too.
