# Reservation order

## Problem

Thousands of cycles share busy participants, and none may deadlock or starve. The baseline reserves one leg after another
in participant order and then locks. That cannot deadlock, but a cycle of `n` hops needs `n + 1` rounds of commit delay
before its decision, and holds its first leg for all of them. Its p99 was 2.4 s at the required peak
([baseline.md](../measurements/baseline.md)), against a target of 1.0 s.

## Background

There are two usual ways to prevent deadlock: acquire in a fixed order, or give transactions ages and let age decide who
waits. Under wound-wait, an older transaction aborts a younger holder, and a younger one waits. Spanner works that way
(as described at <https://dev.mo4tech.com/why-is-my-transaction-aborted-transaction-was-aborted.html> and in the notes at
<https://akshatsharma.xyz/posts/notes/systems/16-spanner/>; only excerpts of both were read). A database learns a
transaction's keys as it runs, so it cannot sort them. A cycle's legs are known in advance, so here both are possible.

## Options

Commit `f972e3d` has all of them, as values of the key `reservation`. Only the first two remain.

| Strategy | How it reserves |
|---|---|
| `optimistic` | Reserves and locks all legs at once, without waiting. After contention it cancels, waits for the contended leg alone while it holds nothing, and then takes the rest at once. The fourth attempt is ordered. |
| `ordered` | One leg after another, waiting up to 2 s for each; then locks. |
| `ordered_fallback` | As `optimistic`, but the second attempt is ordered. This was the first design. |
| `wound_wait` | Waits for all legs at once. The driver restarts a cycle that blocks an older one while it waits for another account itself. It needs no ledger change, but sees only its own shard. |
| `unordered` | Waits for all legs at once; only the timeout of 2 s ends a deadlock. A control. |
| `abort_retry` | Repeats the attempt without waiting until the deadline. A control. |

## Method

`BenchmarkReservation` keeps a fixed number of cycles in flight on the production state machines of 14 ledgers, with the
standard commit delays, in virtual time. It is exact and repeatable, and ends in a clean audit. It has no Raft and
unlimited CPU, so it also counts ledger commands. A refused cycle is replaced by a new one; latency covers every outcome.

```sh
go test ./internal/scenario -run '^$' -bench Reservation -benchtime 1x -timeout 0 -set reservation=ordered
go test ./internal/scenario -run '^$' -bench 'Reservation/capped/=(100|500|2000)$' -benchtime 1x -scale 0.025 -seed 2
```

Cycles have equal amounts and a mean of 4 hops, among 2,000 participants, one of whom is in a third of them.

- **Ample:** no contention.
- **Scarce:** a typical account opens with two cycles' worth.
- **Escrow caps:** ample balances, but caps as low as the scarce balances. Also with only 50 participants.

[`bench/reservation/results.csv`](../../bench/reservation/results.csv) has every run.

![Throughput and p99 by strategy](../../docs/images/reservation.svg)

## Results

Settled cycles/s, p99 in seconds, and ledger commands for each settled cycle. Seed 1; with 50 participants and up to 500
in flight, seeds 2 and 3 are within 9% in throughput.

| Load, in flight | `optimistic` | `ordered` | `wound_wait` | `abort_retry` | `unordered` |
|---|---|---|---|---|---|
| Ample, 100 | 194 / 0.7 / 8 | 98 / 1.9 / 11 |  |  |  |
| Ample, 50,000 | 97,592 / 0.7 / 8 | 46,985 / 1.9 / 12 |  |  |  |
| Scarce, 100 | 177 / 0.7 / 9 | 91 / 1.9 / 12 | 178 / 0.7 / 9 | 177 / 0.7 / 9 |  |
| Scarce, 2,000 | 2,436 / 1.1 / 16 | 1,420 / 1.8 / 15 | 2,565 / 0.7 / 15 | 2,428 / 1.1 / 16 |  |
| Scarce, 10,000 | 7,108 / 1.7 / 28 | 4,466 / 2.5 / 19 | 8,685 / 0.9 / 25 | 6,891 / 2.0 / 33 |  |
| Scarce, 50,000 | 9,212 / 4.8 / 66 | 6,991 / 4.3 / 27 | 9,282 / 5.5 / 111 | 9,320 / 5.9 / 128 |  |
| Caps, 100 | 191 / 1.0 / 8 | 93 / 1.9 / 12 | 194 / 0.8 / 8 | 192 / 0.9 / 8 | 194 / 0.8 / 8 |
| Caps, 2,000 | 2,698 / 3.4 / 11 | 1,583 / 3.1 / 12 | 3,604 / 1.1 / 8 | 2,914 / 2.6 / 12 | 3,597 / 1.1 / 8 |
| Caps, 10,000 | 4,835 / 6.7 / 21 | 4,260 / 5.0 / 12 | 9,211 / 3.5 / 17 |  | 6,780 / 2.5 / 8 |
| Caps, 50,000 |  | 6,981 / 6.1 / 19 |  |  | 12,091 / 2.6 / 15 |
| Caps, 50 participants, 100 | 94 / 5.1 / 14 | 67 / 4.0 / 12 | 159 / 1.5 / 8 | 108 / 5.2 / 19 | 152 / 1.5 / 8 |
| Caps, 50 participants, 500 | 142 / 7.6 / 28 | 136 / 5.7 / 14 | 230 / 6.4 / 44 | 88 / 25.1 / 144 | 225 / 2.5 / 9 |
| Caps, 50 participants, 2,000 | 185 / 8.9 / 60 | 207 / 5.8 / 23 | 123 / 25.1 / 309 | 82 / 25.2 / 548 | 334 / 2.6 / 21 |

Without contention, the three strategies on the right send the same commands as `optimistic`, and were not run; nor
was `unordered` on scarce balances. The other gaps are runs that were stopped at 14-16 GB of memory, or not started for that reason.

On real processes (`cervane scenario contention-capped`, 20,000 in flight), one run each, on a machine with a load average
of 90-130. Repetitions were dropped to free the machine, so only the large differences mean anything.

| Strategy | Settled/s | Refused | p99 of SETTLED | Cores |
|---|---|---|---|---|
| `optimistic` | 3,242 | 30% | 10.0 s | 10.6 |
| `ordered` | 3,919 | 42% | 6.5 s | 6.9 |
| `wound_wait` | 4,603 | 3% | 11.6 s | 9.9 |
| `abort_retry` | 1,504 | 16% | 25.2 s | 12.4 |

### Each part of the fast path

Ample balances, 10,000 in flight. Each row changes one thing.

| Variant | Settled/s | p50 | p99 | Commands |
|---|---|---|---|---|
| `optimistic` | 19,529 | 530 ms | 730 ms | 7.5 |
| `submitted_rotation`: the first timeout is not moved to the fastest ledger | 17,909 | 570 ms | 770 ms | 7.5 |
| `serial_claims`: the remaining claims one by one | 14,633 | 670 ms | 1,230 ms | 7.4 |
| `two_rounds`: reserve, then lock | 13,857 | 770 ms | 980 ms | 11.5 |
| `ordered`: two rounds, and one leg after another | 9,393 | 1,060 ms | 1,890 ms | 11.5 |

### Attempts before the ordered one

Settled cycles/s, and the share refused. This is `maxOptimisticAttempts`.

| Escrow caps, in flight | 1 | 3 (chosen) | 5 | 200 |
|---|---|---|---|---|
| 2,000 | 2,236, 0.41% | 2,698, 0.05% | 2,764, 0.01% | 2,785, 0% |
| 10,000 | 4,481, 16% | 4,835, 9% | 4,821, 6% | 3,687, 1% |
| 50 participants, 500 | 137, 34% | 142, 24% | 145, 18% | 87, 5% |
| 50 participants, 2,000 | 203, 72% | 185, 65% | 173, 61% | 80, 36% |

Each further attempt also lengthens the tail under heavy contention: p99 in the third row is 5.9, 7.6, 9.3 and 25.1 s.

## Choice

`optimistic` is the default. It has twice the throughput of `ordered` and under half its p99 without contention, which is
nearly all traffic: the finder plans around its own cycles and never waits. It degrades into `ordered`, so it does not
collapse. `ordered` stays as a switch, for clients that submit far more than the accounts allow: there it needs under half the
commands, and settles from 24% fewer to 12% more cycles.

Wound-wait was the fastest under moderate contention, by up to 1.9 times, and refused almost nothing. It was not chosen:

- It collapses under heavy contention, at 309 commands for each settled cycle and a p99 of 25 s.
- It waits out of order, against S1. Between two shards nothing wounds, and it becomes `unordered`.
- It locks before a self-locking payer has, so a silent one would tie up escrows.

A form with ages in the ledgers' queues and a cap on restarts might remove the first two. It was not built.

## Wrong guesses

- Abort-and-retry was expected to collapse on scarce balances. It does not: the cycle that wins takes the funds away, so the
  loser's retry is refused as stale and ends. Scarce balances mostly produce stale refusals, not lock contention. Escrow
  caps were added as a load in which the resource comes back, and there it does livelock.
- Unordered waiting was expected to deadlock well before 500 cycles. With reserved amounts instead of account locks, and a
  timeout of 2 s, it was the fastest under the heaviest contention. Its deadlocks end as refusals that look like any other,
  and were not counted. It is out because no cycle may deadlock, not because of its throughput.
- Waiting for the contended leg alone was expected to close the gap to wound-wait. It closed a third of it at 2,000 in
  flight, and almost none at 10,000: a cancelled attempt has already held its other legs for two rounds.
