# Cycles are admitted by measured capacity

## Problem

With 80,000 funded cycles of 8 hops waiting, a cluster on one shared core [collapsed](../bugs/netting/backlog-collapses-slow-cluster.md). Admission
assumed 3,000 cycles/s, so the finder could start 52,500 whatever it measured, and a gateway passed on 187,500 submitted ones. A shard sent each ledger at least 16,384
reservations and up to 65,536 cancellations at once. The ledgers answered too late, were reported unavailable, and had every cycle aborted. Commands that timed out after 3 s were
sent again, and a ledger never refuses a cancellation.

## Options

| Option | Verdict |
|---|---|
| A lower fixed limit | It works on this cluster (below), but 2,000 cycles in flight allow a healthy one about 5,000 a second. |
| Keep "what settled in the drain time", with a lower minimum | Not built. The limit only doubles in each round trip, so a burst of 50,000 needs four more. |
| Remember the best rate through idle time | Not built. A burst would start at once, but so would the collapse after any slowdown of an idle cluster. |
| Start everything, and abort cheaply what has reserved nothing | Not built. It needs an outcome without markers, and the queue would keep every cycle near its deadline. |
| 3,000, plus the rate times the drain time, with the rate measured over the cycles' own latency | Chosen for the finder (`base/capacity`). The first cycles that finish raise the limit about tenfold, and a slow cluster's groups of settlements do not inflate it. |
| A window for each ledger, of what it answers in a second | Chosen with it. The backlog waits in the shard's leader, where it neither hides the ledger's status nor times out. |
| Only the shard refuses clients' excess | Built first, and not enough: in a run with HTTP batches, no batch was answered within 85 s. A refusal there is also final for its ID, and costs markers. It stays as the backstop for several gateways. |
| The gateway refuses the excess at once | Not built. A healthy cluster would refuse most of a first batch of 10,000. |
| The gateway queues the excess for up to 6 s | Chosen. A queued submission has had no effect, so its refusal is the retryable `OVERLOADED`. |

The first version of the gateway's queue counted the cycles that are in doubt. 3,000 of them then stopped the submissions of every other ledger until the first timeout.
The gateway now reads their number from the shard while it queues, and the finder counts its own.
Likewise, 5,000 revealed cycles whose claims one ledger did not answer filled the shard's limit, which `TestPausedWatcherCatchesUpWithABurstOfClaims` found. Revealed cycles are now outside it.
Cycles that awaited an absent agent filled the queue too, so it now has [reserved capacity](../bugs/netting/absent-agent-blocks-submissions.md) for other payers and ledgers.

## Measurements

Four ledgers with three replicas, all on one core beside 8 busy processes, on a machine with a load average of about 100. The figures are local and noisy, and the
parts of the change were not timed apart.

| Found cycles | Runs | Settled a second |
|---|---|---|
| Release 0.5.0, defaults | 1 | 138: 21,016 in 153 s, and 58,261 refused |
| Release 0.5.0, `max_in_flight_cycles=2000` | 2 | 1,204; 1,339 |
| Release 0.5.0, `max_in_flight_cycles=8000` † | 3 | 1,989; 1,882; 2,534 |
| Now, `max_in_flight_cycles=8000` † | 3 | 2,367; 2,024; 2,005 |
| Now, defaults † | 3 | 2,110; 2,280; 2,562 |

The runs with † were simultaneous and rotated over three cores. In two earlier rounds without rotation, the defaults settled 1,251 and 1,952 a second, beside 1,790 and 1,956 with
the limit of 8,000: 70% and 100%. With 30 busy processes, leaders changed about every 7 s, and 390 cycles settled a second.

With the same cycles submitted through the SDK, release 0.5.0 had answered 1,525 as settled after 120 s; its audit counted 11,717 settled, 55,377 refused and 12,906 refunded.
A leftover cluster shared its core for part of that run. Now all 80,000 settled in 35 s (one run each).

A healthy cluster on five cores settled a backlog of 60,000 cycles of two hops within 1.4 s of its resumption, with both builds and in both runs.
These are the p99 of `cervane bench` on those cores, alternately and with the same seeds. The build also had other changes, and not yet the import's allowance.

| Case | Release 0.5.0 | Now |
|---|---|---|
| `tiered-peak --duration 15s` | 572; 586; 591; 598 ms | 580; 585; 593; 597 ms |
| `bursts --rate 8000 --duration 20s` | 1,248; 1,166; 1,151; 1,251 ms | 1,371; 1,230; 1,187; **8,247** ms |
| `scarce --rate 10000 --duration 12s` | 3,327; 3,313; 3,375; 3,443 ms | 3,355; 3,243; 3,221; 3,697 ms |

In the worst run, other load had raised a log write to 38 ms, and debts waited 7 s in the finder. The likely cause was an import's share, a quarter of the limit, which does not
grow once cycles take about a quarter of the drain time. An import now gets up to three quarters of a small limit.

With that, `bursts` had 1,443, 1,871 and 1,393 ms against 1,282, 1,515 and 1,161. After the ledger's [batch window](fair-share-of-a-ledger.md) was also left alone below a lag of 100 ms,
it had 1,353 and 1,227 ms against 1,332 and 1,159, and 1,250 in a third run without a pair. Release 0.5.0 itself ranged from 1,151 to 1,708 ms, but it was faster in each of the nine pairs.
So a few percent remain, and their cause is not known. `settlement --duration 8s` gave 27,091 and 24,109 cycles/s against 27,462 and 25,042.

## Costs

- A burst above 3,000 cycles on an idle cluster waits for its first settlements before the rest starts.
- A backlog keeps up to the drain time of work in flight, and other cycles of the same ledgers queue behind it.
- A slow ledger's cycles can fill the limit, which all ledgers share. Only a gateway reserves capacity for the others.
- Not changed: a cancellation builds and stores a record, and a repeated one reads it again. Windows removed the repetitions, which were the cost in the profiles.
