# Timeout staggering

## Problem

A participant pays when its outgoing leg is claimed, and is paid only if the secret reaches its incoming leg before that
leg times out. Watcher lag of 20 s or more, commit delays and clocks that are 4 s apart all eat into that window. A wider
window costs little while things work, and locks funds for longer when a coordinator vanishes.

## What others do

- Lightning's BOLT 2, "`cltv_expiry_delta` Selection" (`lightning/bolts`, `02-peer-protocol.md`), derives the gap between
  the outgoing and the incoming expiry as a sum of named worst cases, `3R+2G+2S`: reorganisation depth, grace period and
  confirmation time. It also has a node refuse to forward an HTLC whose deadline is too near. The gap is a constant of the
  channel.
- In Herlihy's swap protocol, as summarised at <https://blog.iany.me/2025/09/explain-atomic-cross-chain-swaps-by-herlihy/>
  (the paper itself was not read), contract `i` of a path expires after `2(l-i)Δ`, for a fixed time unit Δ, and the same
  schedule serves a path that returns to its start.

Both assume a known bound. Here the lag changes with load, and the coordinator can measure it.

## Choice

    stagger = clamp(2 x lag + slowest commit delay + clock distance, 30 s, 120 s)

The sum of named terms is BOLT 2's; `reveal_margin` plays the part of its refusal to forward. The refund guard covers any
lag beyond the stagger.

| Question | Options | Choice and reason |
|---|---|---|
| Whose lag? | The cluster's worst; the worst among the cycle's ledgers; the worst among the cycle's *pairs* of ledgers | Pairs. Every watcher's lag behind a dead ledger grows without limit, so either of the others gives 120 s to all cycles, and without the guard refuses them all. With pairs, a cycle that avoids a ledger which has been down for 70 s still gets 30 s. |
| Whose clock? | The shard's; the last leg's ledger; the ledger that is furthest ahead | Furthest ahead. On the shard's clock, `first_timeout=2s` has already passed on a ledger that is 2 s ahead. The lease must be valid on every ledger, which rules out the last leg's. |
| Where are lag and settings kept? | Read by each replica; logged by the leader | Logged. Terms are computed in `Apply`, so a replica that replays its log with a changed `first_timeout` would otherwise compute terms that the ledgers have never seen. Lag is logged in steps of 500 ms with hysteresis, so an idle cluster logs nothing. |
| Which leg times out first? | The last as submitted; the one on the fastest ledger | Fastest: the reveal must commit before any other claim is sent. 9% more cycles/s at fixed concurrency, and p50 530 ms against 580 ms ([reservation-order.md](reservation-order.md)). |
| When is a ledger unavailable? | After 3 s of silence; also after 0.5 s if most members refuse connections | Both. With silence alone, the first 2,019 refusals of `cervane bench outage` arrived together 3 s after the kill. With the probe, p99 of a refusal was 808 ms (5 ledgers, 500 cycles/s). A shorter silence would refuse cycles during an election. |

## Measurements

`cervane scenario watcher-lag-*`, standard profile, 1,000 cycles that reveal 0.7 s or more before the first timeout while
every coordinator is killed:

| Guard | Lag | Stagger | Settled | Split | OVERDUE escrows |
|---|---|---|---|---|---|
| off | 20 s, sudden | 30 s | 1,000 | 0 | 0 |
| off | 40 s, sudden | 30 s | 70 | 930 | 0 |
| off | 40 s, measured before admission | 87 s or more | 1,000 | 0 | 0 |
| on | 20 s | 30 s | 1,000 | 0 | 0 |
| on | 60 s | 30 s | 1,000 | 0 | 145 |
| on | 600 s | 30 s | 1,000 | 0 | 2,793 |

Adapting the stagger does nothing for lag that begins after admission; only the minimum and the guard do. That is why the
guard is the default.

## What went wrong

- The design derived 55 s as the outage that keeps every promise. In virtual time, 54 s leaves nothing overdue and 57 s
  does; the watcher's poll and its commit take part of the margin. The docs say 54 s.
- A group's clock reads 0 until its first timed entry. The driver took that for an offset of 57 years, and the first cycles
  of a new cluster got a first timeout in 1970. They were refused, so nothing was lost, but the same error on the shard's
  side would have locked escrows for decades. The virtual-time tests never showed it, because their groups always have a
  time. Zero readings are now ignored, and replicas no longer answer before they have a clock.
- With one ledger 20 s ahead, a test found a stagger of 23,966 ms for clocks 24,000 ms apart: offsets are logged with a
  tolerance. The measured distance now includes twice that tolerance.
- The first check of the scenario with measured lag failed with a stagger of 30 s. The check was wrong: it counted cycles
  wholly on one ledger, which no lag concerns.
- Slowing admission by a limit on all cycles in flight would have let traffic on healthy ledgers shut out the lagging one.
  The limit is per ledger: `max_in_flight_cycles x (3 s / lag)^2`, and at least 1%. The exponent is a guess: a linear rule
  leaves 15,000 cycles in flight at 20 s of lag, which is no limit at any required load. It was not tuned on a watcher that
  lags because of load.
