# The check after the finder's sweep

An independent check of d2a7c9b. All runs shared 14 cores, and overlapped: B2 ran beside C1 and the verification of B1. None was repeated.

| Run | Command | Faults | Settled cycles |
|---|---|---|---|
| B1 | `go run ./test/blackbox --seed 81101 --rate 6000 --duration 2m --set first_timeout=6s --set stagger=1s` | 141 | 1,002,168 |
| B2 | The same with `--seed 81102 --rate 9000` | 118 | 1,731,207 |
| C1 | `cervane chaos --seed 81201 --shape tiered --liquidity 0.1 --rate 25000 --duration 60s` | 32 | 965,063 |
| C2 | `cervane chaos --seed 81202 --rate 3000 --liquidity 0.3 --duration 90s --set max_stagger=2s --set history_retention=45s` | 42 | 1,536,442 |
| C3 | `cervane chaos --seed 81203 --shape sparse --rate 5000 --duration 40s --fault-gap 1s` | 33 | 46,587 |

## Verdicts

| Promise | Cases in B1 | Cases in B2 | Violations |
|---|---|---|---|
| `conservation` | 8,411,548 | 12,287,887 | 0 |
| `solvency` | 10,583,160 | 16,061,363 | 0 |
| `atomicity` | 1,138,004 | 1,850,376 | 0 |
| `no-loss` | 3,626,349 | 5,607,733 | 0 |
| `release-bound` | 4,050,361 | 6,000,031 | 0 |
| `settled-durability` | 10,165,904 | 15,500,980 | 0 |
| `outcome-bound` | 1,388,619 | 2,088,945 | 0 in B1, **30,873 in B2** |
| The other 17 of the [black-box check](../../test/blackbox/README.md) | 80,655,708 | 112,541,570 | 0 |

C1 and C3 passed the audit's five promises. `cervane day close` closed two days during the faults of B1 and one during those of B2;
`cervane day verify` accepted their 717,345 and 54,087 whole cycles.

## The late outcomes of B2

The first guess was the oversubscribed cores. It was wrong. The author of the fix ran B2's command in two pairs, each run on 14 cores of its own:

| SDK | Cluster | Slowest reply | `outcome-bound` |
|---|---|---|---|
| 1bb8e3e | 1bb8e3e | 70 s | Passes |
| 1aff9f2 | 1aff9f2 | 137 s | **7,588 violations** |
| 1bb8e3e | 1aff9f2 | 82 s | Passes, as do the other 23 |
| 48c60e0 | 1aff9f2 | 92 s | Passes, as do the other 23 |

The SDK's new window for refused writes also covered submissions. A submission stays unanswered until its cycle ends, so after an outage
a few thousand slow ones held all later ones in the client. Submissions now back off one by one again.

## Open

- **A busy dealer without a mandate does not drain its backlog.** For 225 s after the faults of C1, bursts of thousands of found cycles
  were refused with `PARTICIPANT_TIMEOUT` (467,852 in the run, with `lock_timeout=1s`), although its agent ran. One dealer was a payer
  in each of 5,000 sampled refusals. It was given a mandate by hand at second 289, and the run ended at second 361. The likely cause is
  that one locked probe releases all of a participant's cycles at once. [lock-window.md](../decisions/lock-window.md) confirms that, and has the fix.
- **A retention shorter than the run has no verdict.** The black-box check needs the whole history. The final audit of C2 ended with
  `CURSOR_EXPIRED`, a documented limit. On seed 81204, `cervane audit` refused a retention of 45 s, and that run was interrupted.
- Not exercised: a restore with reapplied writes, inherited controls, and outages beyond the bounds.

## Two changed checks

Both were reviewed by reading, and neither is less strict.

- `TestExplainFollowsObligationThroughEscrowCap` (71b01cd) keeps every assertion and adds SCHEDULED before the lock. It discards the
  queue, but a surplus submission would stay in flight, and `expectCleared` fails unless the finder becomes idle.
- `ExpectReplyIfUnresolved` (ec89a4e) skips a query only if the outcome has arrived and was checked. A submission without one stays
  open, and `finishAudit` judges it. Only an accidental second reading of an outcome that arrived after the listing is lost.
