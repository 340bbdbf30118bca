# Ledgers wait for another group's sync of the log archive

## Problem

The archive's `log` stage was 54 to 72% busy under `tiered`, and every commit waits for it, so it looked like the next limit. It is none. The stage starts a write whenever the previous one has ended
and a record waits, so its utilization counts syncs of 2 ms, not bytes: it was 32 to 36% at the required peak too. `BenchmarkAppend` takes 630, 579 and 644 MB/s from 16 groups on four cores, without gRPC.
600,000 postings/s need 60 MB/s.

But the syncs are its cost. At 420,000 postings/s it made 290 a second and used 0.29 cores, of which 34% were the writes with their syncs, 9% SHA-256 and 7% copies. Each sync also occupies the device that all logs share.

## Options

| Option | Verdict |
|---|---|
| A minimum interval between syncs | Not built. A shard has no commit delay, so each of its commits would wait. |
| Direct I/O | Not built. It saves at most 0.04 cores, and rewrites the last block of confirmed records. |
| Reused segments, whose syncs change no metadata | Not built. Records have no salt, so release 0.5.0 would read stale ones. |
| Evicting synced pages, so that the next writes reuse them | Undone. `BenchmarkAppend` took 1.28, 1.15 and 1.25 s in the kernel, against 1.24, 1.24 and 1.26. |
| The leader says how long its entry can wait (chosen) | A quarter of the commit delay beyond 20 ms, and at most 25 ms. Another group's sync usually comes first. Shards and the fastest ledger never wait. |

Records are also encoded straight into the write buffer now, which was not timed alone.

## Result

`bench tiered-peak --duration 15s` on four cores of a shared machine, alternately, with three seeds on the disk and three on a tmpfs.

| | Before | After |
|---|---|---|
| Syncs a second, on the disk | 288, 282, 217 | 146, 103, 139 |
| The archive's cores | 0.100, 0.116, 0.095 | 0.090, 0.077, 0.083 |
| p50 and p99, ms | 379 and 585; 377 and 601; 419 and 929 | 384 and 596; 437 and 792; 387 and 600 |
| The same on a tmpfs | 393 and 608; 377 and 589; 377 and 578 | 404 and 625; 377 and 577; 378 and 583 |

In one run of each version on the disk, other work made a sync take two to three times as long.

In the main job the gain is mostly the device's: one run at 500,000 postings/s made 133 syncs a second, and its archive still used 0.28 cores. A third of that is the kernel's copy into new pages, and a tenth SHA-256.
