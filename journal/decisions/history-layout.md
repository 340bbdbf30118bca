# History layout

## Problem

At 80,000 obligations/s a ledger replica was expected to make 12,000 puts and 6,000 duplicate checks a second and to
append 2.5 MB/s of records; a coordinator replica 40,000 and 20,000. Over 45 processes that is 620,000 puts/s, so each
microsecond per put costs 0.6 of the 32 cores. Reads must be the same on every replica and in a replay, also for expired
keys, and a snapshot needs the history at exactly its index.

## Options for keys

The design named Pebble without its WAL. Three things that it lacks would have had to be built around it: a checkpoint
at an exact index while writes continue (an overlay), retention (it has no compaction filter, so a sweep with deletes or
keys prefixed by generation), and a cheap miss (a filter in front, persisted for a fast restart). That is about as much
code as the alternative: immutable sorted tables with tiered merges, where all three follow from the layout.

`BenchmarkKeys`, `-benchtime 18000x -cpu 2`, without cgo: three minutes of a ledger replica, 2.16 million keys in random
order. CPU of the whole process. Three interleaved runs on the shared machine at a load average of 9-20. Pebble had a
16 MiB memtable, a 96 MiB cache, 10-bit filters and an L0 threshold of 8, and did no retention.

| Layout | Put | Miss | Hit | Live heap |
|---|---|---|---|---|
| Tiered tables | 3.97 / 4.70 / 4.19 us | 0.36 / 0.37 / 0.35 us | 11.7 / 14.6 / 9.0 us | 12 MiB |
| Pebble | 15.4 / 15.3 / 14.2 us | 2.5 / 2.1 / 2.5 us | 16.4 / 17.5 / 24.8 us | 110 MiB |

At the expected load that is 2.8 cores against 10.0.

- My first Pebble figures, 5.9 us per put and 29 us per miss, were wrong twice. Compactions that were still running were
  charged to the misses, and `DB.Get` does not use the filters of the last level. The benchmark now waits for
  compactions and reads through an iterator with `UseL6Filters`. The put figure also includes polling for that.
- Wrong guess: 1.5 us per put for the tables. A key is written three times in this run, and in the profile S2
  compression of 8 KiB blocks takes 28% of the time, followed by key comparisons, copies, system calls and the cache
  misses of building filters. Not tried: leaving level 0 uncompressed, which would trade CPU for disk bandwidth.

## Options for records

`BenchmarkRecords`, the same runs, 25 KB per entry: 1.8 / 1.9 / 1.8 us per KB in segment files, and 4.6 / 5.0 / 5.1 us
in Pebble under sequential keys.

## Choice

Tiered tables and segment files. Pebble remains only for its `vfs` package and in the benchmark.

- Files never change, so a snapshot is a list of files with reference counts. It needs no hard links and no overlay.
- A merge may drop expired keys only up to the horizon of the last flushed memtable. With the current horizon it could
  drop a key that the replay from a pending snapshot still reads. Moving that horizon by 20 entries fails the tests.
- The memtable is a hash table, sorted at the flush. The price is that a range scan inspects all of its keys, and reads a
  block from each table. Only list queries scan.
- Filters and block indexes cost about 3 bytes of memory per retained key. The required 3 million obligations a day make
  that a few MiB per replica; 12,000 puts/s sustained make it about 130 MB per hour of retention.
- The memtable first had one arena, allocated whole. That made the longest `BeginSnapshot` 3, 22 and 12 ms in three runs.
  With 64 KiB chunks it is 0.3, 0.7 and 0.4 ms, and a put costs the same (3.8-4.0 us).
- Merges pause 4 ms per 256 KiB unless tables pile up, because all replicas of a cluster merge at about the same time.
  This is a precaution; its effect on latency was not measured.
- `Options.Synchronous` runs flushes and merges on the applying goroutine. It makes the order of file operations
  repeatable for crash tests and simulation, and stalls `Apply` for the whole merge.
