# Log storage

## Problem

45 replicas share one device, and each syncs about 100 batches a second. The prototype had measured 33,000 fdatasync/s on
pre-zeroed files against 17,000/s when appending, and a slower Raft with its log in Pebble. A fresh cluster also has to
start in a second or two, which rules out zero-filling full segments first (45 x 16 MiB at the least).

## Options

`BenchmarkLog`, `-benchtime 1000x -cpu 8`: 45 logs in one process, each saving one entry and syncing, flat out. Three
runs each, interleaved, on the shared machine at a load average of 9-20. The two alternatives are in the benchmark.

| Layout | 1 KiB: saves/s | CPU per save | 16 KiB: saves/s | CPU per save |
|---|---|---|---|---|
| Segments, zero-filled ahead | 19,200 / 20,500 / 15,200 | 172-184 us | 17,200 / 15,400 / 16,300 | 274-295 us |
| Plain append (no checksum, no index) | 16,600 / 14,400 / 16,100 | 181-214 us | 12,800 / 14,200 / 13,700 | 246-286 us |
| Pebble with its WAL | 14,500 / 15,400 / 15,400 | 208-267 us | 10,800 / 8,700 / 10,200 | 392-483 us |

Wrong guess: I expected the prototype's factor of two over appending. It is about 1.2 here, one run of the three at
1 KiB was slower than appending, and at 16 KiB the zero-filling costs more CPU than it saves. The benchmark never
compacts, so it writes every byte twice; a running replica reuses segments and writes no zeros. That steady state was not
measured by itself.

The useful finding is that a sync costs 170-290 us of CPU whatever the layout. At 4,500 saves/s that is about one core,
so the batch window matters more than the file format. For the same reason a change of the commit index alone is not
written at all.

## Choice

Segments. They are the fastest of the three on average, Pebble would write each entry again to a table, and the recovery
rules can be exact:

- A file grows by its own size, between 64 KiB and 1 MiB. There is no background goroutine, and an idle log is 64 KiB.
- Every batch is synced before the next is written. So an invalid batch followed by a valid one is corruption, and an
  invalid last one is a torn write. The blocks of one write can reach the disk in any order, which is why a save is a
  single frame and not a frame for each entry.
- Each segment has a random salt before each batch. With the segment's number in its place, a client could have put a
  valid future batch into an obligation ID, to be found in a reused file.
- Every start begins a new segment whose header records the valid size of the previous one. Continuing in the old file
  would need the torn bytes erased first.

## Do the tests notice?

`TestPowerLossBeforeEveryWrite` recovers from about 680 crash points. I removed seven sync calls and two other safety
rules of the storage code, one at a time. The tests caught seven of the nine. Both survivors concerned a manifest that is
renamed but not yet durable; `TestRecoveryAfterManifestSyncFails` now catches them.
