# The PostgreSQL comparison

## Problem

The target for settlement alone is twice the batched PostgreSQL escrow design on the same cores. The prototype's 37,494
cycles/s on 7.5 server cores came from a throwaway program. A comparison needs the same input as `cervane bench`, has to
settle obligations as well as balances, and is worthless if PostgreSQL is badly tuned.

## Options

PostgreSQL 15.18, pinned to 8 cores, 8 s after 2 s of warm-up. Other work kept the machine at a load average of 60-210
and competed for those cores, so cycles/s per core (server and driver) is the figure to compare, and differences under
10% mean little. Every run passed its verification.

| Variant | Cycles/s | Per core | p99 |
|---|---|---|---|
| Index lookups forced (no sequential scans, no hash joins) | 34,885 / 32,434 / 31,398 | 5,208 / 5,685 / 5,782 | 495-565 ms |
| The same, 2 connections per ledger | 24,736 | 3,843 | 754 ms |
| The same, 2,000 in flight | 28,041 | 4,462 | 141 ms |
| The same, 40,000 in flight | 40,961 | 5,796 | 1,426 ms |
| Default planner settings | 36,436 / 31,719 | 5,329 / 5,647 | 480-575 ms |
| Generic plans, sequential scans and hash joins allowed | 40,376 / 38,474 / 33,261 | 6,268 / 6,493 / 5,753 | 415-491 ms |
| The same without autovacuum | 33,846 | 5,832 | 481 ms |

Wrong guess: I began by forcing index lookups. Allowing hash joins was faster in all three pairs of runs, by about 10% per
core on average. I did not inspect the plans. A second connection halves the batches and only adds cost while there are
fewer cores than connections.

## Choice

Generic plans with hash joins allowed, one connection per ledger, and the 10,000 cycles in flight that Cervane's case
uses. One 30 s run of that default on the same busy machine: 40,246 cycles/s, p99 412 ms, on 6.4 server cores and 0.4
driver cores, which agrees with the prototype.

Where a design choice was open, PostgreSQL got the cheaper one; `bench/postgres/README.md` lists them. Not tried: stored
procedures, and a separate server for each ledger.

## Where Cervane's time goes

A profile of `bench settlement` on 8 shared cores, at 60,000 cycles/s and 961e9e3, gave 120 us a cycle: ledgers 76, shard 21, load
generator 16 and gateway 5. Twice PostgreSQL needs about 55, which the ledgers alone exceed. Their `Apply` is 44 us, or 3.6 us for a leg on
each replica, and has no peak.

| Change alone, one run each | us a cycle |
|---|---|
| The generator sends prepared encodings, decodes into one message, and keeps deferred replies in a file | 16 to 5 |
| A memtable skips the search for a kind of key that it lacks, such as a refusal marker | Loading a submission, 4 to 1 |
| `fast_history=true` instead of columnar history | 20 to 4 for encoding, and more disk |

On an idle machine, 14 s runs of 2d89a34 in pairs on separate cores:

| In flight | `batch_window` | Other settings | Cycles/s | p99 |
|---|---|---|---|---|
| 80,000 | 100 ms | | 64,242 | 1,727 ms |
| 80,000 | 100 ms | `snapshot_bytes` of 256 MiB, as in the rows below | 65,809 | 1,649 ms |
| 40,000 | 50 ms | | 60,639 | 884 ms |
| 80,000 | 50 ms | | 70,038 | 1,575 ms |
| 160,000 | 200 ms | | 71,188 | 2,909 ms |
| 80,000 | 100 ms | `GOMAXPROCS=1` | 56,366 | 1,793 ms |

Wrong guess: zeroing new pages took 14 us a cycle in a short run, and looked like a heap that is released and faulted in again.
It fell to 3 us after the first 15 s.

Three alternating runs of 60 s at c5c21ae, on 8 cores of an idle machine, with 80,000 cycles in flight. Cervane had `--defer-audit`,
`batch_window=50ms`, `fast_history=true` and `snapshot_bytes=268435456`. Every audit and verification passed.

| | Cycles/s | p99, ms |
|---|---|---|
| Cervane | 81,989, 75,932, 72,353 | 1,710, 1,773, 1,722 |
| PostgreSQL | 62,382, 63,233, 64,577 | 1,891, 1,953, 1,781 |

That is 1.20 times by medians, and 87 to 101 us a cycle, of which the ledgers take 61 to 70. On 32 cores, with 160,000 in flight, single
runs of 10 s gave 160,972 cycles/s on one shard and 180,120 on four, where the run used 26 cores and the ledgers 18. The run on two
shards gave 82,234, while the host withheld CPU time.

[leg-cost.md](leg-cost.md) has the changes since, and their short runs.

## After the cheaper legs

Three alternating runs of 60 s at 7ea7392, on 8 cores, with the commands of docs/performance.md. Every audit and verification passed.

| | Cycles/s | p99, ms |
|---|---|---|
| Cervane | 84,053, 86,262, 94,243 | 1,748, 1,827, 1,897 |
| PostgreSQL, 100,000 in flight | 45,756, 46,295, 47,399 | 3,207, 3,189, 3,219 |

That is 1.86 times by medians. PostgreSQL was a quarter slower than in the runs above, so its concurrency was suspected, but one run with the earlier
80,000 gave only 48,320 (1.79 times). The machine was probably slower. Whether that slows both sides equally is not known: against the earlier
PostgreSQL figures, the ratio would be 1.36.
