# Stalls of a large ledger

## Problem

Five minutes of `tiered` at 280,000 to 400,000 postings a second held a p99 of 1.3 to 1.5 s in most seconds, and 1.9 to 2.7 s in all.
Ledger 1 stalled for 0.8 to 2.6 s about every 30 s in the second half. The run also wrote 69 GB, of which 50 were history.

Unless stated, figures are single runs on a shared 32-core virtual machine at a load average of 12 to 75.

## Cause

Profiles of 3 s from separate machines put each stall on a snapshot of ledger 1's leader. In two of them the applying goroutine
spent 1.7 s in `slices.Clone`, under `SharedArray.Modify`. A view shared chunks of 128 records, and the first write to a chunk copied it.
Some 8 million debts are 62,000 chunks, and a busy ledger writes to half a million random records a second. So it copied nearly all
its obligations and texts within the first second, into memory that it had never touched or had returned to the kernel.
A first touch costs 0.07 to 0.6 s a gigabyte on these machines. The live heap then doubled, so every other allocation faulted too.

That explains two wrong suspects. `bytes.Join` was gRPC's decoding and `growslice` the columnar encoder, both faulting in pages.
The growth of hash indexes takes under 90 ms of any 3 s, in small steps, and the collector at most 0.3 s on other cores.

## Views

| Option | Result |
|---|---|
| Smaller chunks | Not built. At 8 records the chunk table is 8 MB, which is one more cache miss on every access. |
| Writes go to an overlay while a view is open | Not built. Every read checks the overlay, and overlapping views never let it merge. |
| The applying goroutine encodes the snapshot in steps | Not built. It adds 200 ns a debt to the serial stage, and queries would still stall it. |
| A version chain for each record | Not built. It costs 8 bytes for each record and a cache miss for each write. |
| An undo log under a mutex | Not built. A descheduled reader would stop the applying goroutine. |
| An undo log that each reader indexes for itself (chosen) | The writer tests a bit and appends one record. |

A reader copies a record optimistically, then reads the log to its end and replaces the copy if the record is in it. Pages of the log
link forward, so the collector frees them with the last view. Texts are immutable, so they need no log: a removed one waits for the views
that are older. Readers now get copies instead of pointers, which made a snapshot 16% slower to write.

`BenchmarkSnapshotUnderLoad` has 8 million debts and entries in real time, of 20 ms each. The first two rows ran side by side.

| Change | Capture | Longest delay of an entry | Apply loop in 5 s | Peak memory |
|---|---|---|---|---|
| Chunks | 8.3 ms | 336 ms | 3.2 s | 4.1 GB |
| Undo log | 8.4 ms | 47 ms | 2.6 s | 3.6 GB |
| Records written in the background, and debts in partitions | 0.4 ms | 83 ms, cause unknown | 1.6 s | |
| The same with 18 million debts | 0.8 ms | 22 ms | 1.2 s | |

In the last run no entry of posts took 30 ms while the ledger grew from nothing.

A cluster with two ledgers, 6 million debts, 80,000 postings a second and a snapshot every 12 s, for 45 s. "After" has the undo log,
the background writes and both changes of compaction.

| | Before | After |
|---|---|---|
| p99 and maximum | 1,141 and 1,571 ms | 1,043 and 1,277 ms |
| Longest entry after the capture of a snapshot | 90 to 240 ms, several in a row | As at other times: 30 to 60 ms |
| Log writes above 25 ms; the longest | 32; 48 ms | 6; 42 ms |
| Ledgers' cores; the cluster's memory | 3.1; 7.7 GiB | 2.6; 6.4 GiB |
| Ledgers' logs | 1,086 MB | 613 MB |

Readers pay for it. `BenchmarkCapture` has 3 million debts and keeps each view open for a second of traffic. "After" also has the partitions.

| ms of CPU, before / after | Snapshot | Finder's graph | A hub's positions | A list's page |
|---|---|---|---|---|
| Added to that second's entries | 280 / 58 | 201 / 86 | 368 / 94 | 192 / 25 |
| The read | 428 / 600 | 260 / 467 | 125 / 238 | 14 / 34 |

The finder's graph now looks for held and future debts in memory order instead of posting order: 409 ms against 580, side by side.

## Smaller pauses

- A checkpoint encoded and wrote the queued records on the applying goroutine: the 8 to 33 ms of a capture. Writes now form a chain
  and publish their own blocks. An entry waits for them once 32 MiB are queued, instead of 4.
- Compaction renamed some 50 segments and synced the directory under the log's write lock. Not measured alone.
- Removing a file of 1 GB took its caller 300 ms and another file's `fdatasync` 57 and 67 ms (ext4 with `discard`). In steps of 16 MiB
  the sync took 14 and 22 ms. The caller can be the applying goroutine, if a merge ends during its look-up.

## Subscribers

A stall left subscribers more than the tail's half second behind. The leader then decoded their records from disk, for a quarter of a core.

The first fix let each subscription pin the tail. Its unit test passed, but with a finder paused for 7 s in a cluster, decoding stayed at 10%
of the ledger's CPU. I did not find out whether the limit was reached or the finder subscribed anew; a pin cannot follow a subscriber to another
member in any case. The tail now simply holds 4 s. After a pause of 4.5 s, decoding takes 0.2% instead of 6.1%. It costs 4 s of records
on every replica: about 1.2 GB in a cluster at 280,000 postings a second, computed, and nothing at the required peak.

## Disk

Computed for the end of the five minutes, from the sizes of short runs:

| Part | Before | Now |
|---|---|---|
| History: ledgers' records 48%, shards' records 26%, used IDs 14%, keys 12% | 50 GB | 50 GB |
| Logs and spare segments: each interval is twice the state, plus 96 MiB on a busy member | 17 | 9 |
| The deferred audit's record of the postings | 4 | 4 |
| States | 1.5 | 1.5 |

Each member kept the log back to its previous snapshot, for a member that is briefly absent. The digest comparison already tells it what
every peer has applied, so it now keeps that interval only while a peer needs it. An absent member is covered exactly as long as before.

History was left. Two fifths of the ledgers' records are secrets, and a third of the shards' are hashlocks.

| Shards' records | Share of their size | ns a byte |
|---|---|---|
| S2 (kept) | 0.633 | 1.7 |
| S2, then Huffman codes | 0.574 | 2.9 |
| S2's better mode | 0.563 | 3.8 |
| Zstandard's fastest level | 0.542 | 7.3 |

## CPU

| Share of a cluster's CPU | `tiered` | `settlement` | `settlement` with S2 and no snapshot |
|---|---|---|---|
| Compressing records | 9.6% | 14.9% | 4.7% |
| Saving the log | 4.2% | 3.7% | 2.4% |
| Writing runs of used IDs | under 0.5% | 3.3% | 1.4% |
| Snapshots | 1.8% | 1.8% | |
| Appending to files, which includes clearing pages of the cache | 0.9% | 1.4% | 1.5% |

- **Columnar encoding** took about 3,700 instructions and 18 mispredicted branches a record. It now parses 64 records ahead, with functions
  that keep the offset in a register, hashes their secrets together and prefetches their locks. The stored bytes are the same. On ledger 1's
  records, side by side, ns a byte went from 4.25, 4.31, 5.13 to 3.19, 3.37, 4.53; over four streams the median gain was 20%. I had guessed 35%:
  mispredictions fell to 10, but instructions by only 7%. The profile is flat again.
- **The heap profile** sampled every large allocation, for 0.86% of `settlement`. It is now off without `--enable-pprof`.
- **Memtables of used IDs** were sized by their predecessor, which a checkpoint cuts short, and then grew by copying: 0.35% of `settlement`.
  They now take the larger of the last two sizes.
- **Page faults** were 13% of `settlement` from second 7 to 16, and 1.1% from second 24 to 33. A short run mostly measures the heaps' growth.
- **`O_DIRECT` for segments** was not built. A test program took 0.55 ns a byte through the cache and 0.17 without, in writes of 1 MB, but
  0.88 against 1.1 in writes of 60 KB. That is at most 1.5% of `settlement`, and recent history would no longer be cached for readers.
