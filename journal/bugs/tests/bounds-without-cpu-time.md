# Fault tests missed their time bounds on an overloaded machine

**Found by** independent record checks of 0e5c5043 and d095af6c. They shared 32 cores with other tests, at load averages of 100 to 170 over five minutes.

**Symptom.** No check found a lost write, a double payment or a split cycle. These failed:

| Schedule | Failure | Second run |
|---|---|---|
| Repeated outages of the shard | 3,755 late outcomes | Passed |
| Groups of five with a stale majority | A group was not ready in time; then 6 late outcomes | Passed |
| Groups of five with an exclusion | A call timed out; then a group was not ready in time | Passed |
| Three other schedules | A call timed out, or a group was not ready in time | Passed |
| Overlapping outages | The audit found two outcomes 0.7 and 7.3 s late | Passed |
| Operator's commands during restarts | A backup gave up after waiting 30 s for the cycles in flight | Passed |
| SDK and CLI under faults | A refusal that the shard had yet to log read `IN_DOUBT` once, awaiting all three of its ledgers | None |

**Suspected cause.** Lack of CPU time: the logs show leaders that lost their quorum within a second of their election. The second runs of the schedules with
violations had a load average of about 60. They do not rule out another cause.

**Fix.** A cluster without CPU time [collapsed under its own backlog](../netting/backlog-collapses-slow-cluster.md), which every outage leaves. It now admits by measured capacity.

**Not shown.** These failures were not reproduced, so that cause is likely but unconfirmed. `cervane chaos --seed 9122 --rate 2000 --duration 40s --set ledger_count=4` on one core passed
its audit before and after the fix (one run each). From submission to settlement, its slowest cycle took 35.5 s before and 21.3 s after; 2,701 and 773 cycles were refunded.
The slowest debt waited 113 s and 159 s. A node that gets no CPU time for seconds still counts as paused, and calls to it time out.

**Seen again.** `go run ./test/blackbox --seed 5811 --set first_timeout=6s --set stagger=1s --duration 60s`, at its default of 2,000 cycles/s on three cores of a busy machine, had 5,306 late outcomes with 10f56ee4
and 2,548 with a later build (one run each). Every other promise held.
