# Fewer bytes in merges, and no bursts

## Problem

`tiered --rate 420000` on 32 cores wrote 418 MB/s, and [the disk](disk-bandwidth.md) sustains 400 to 500. Used IDs and keys were 41 MB/s each, of which flushes
were about 23 and 16. Their merges came in bursts of over 110 and 80 MB/s, on a group's three replicas in the same seconds. Both shares grew with the run, as further levels began to merge.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| 32 large flushed tables merge straight into level 2, instead of 8 into level 1 | A key is written 3 times on its way to the largest table instead of 4. Ledgers' keys fell from 17.1 to 11.4 bytes for a posting and copy | Up to 31 flushed tables instead of 7, and a scan reads a block of each. Small tables, as at the required peak, merge as before |
| 20 large flushed runs of IDs merge instead of 8, and a run of over half the limit merges no more | A ledger's first 10 million IDs are written once instead of up to twice. Over 400 million, 2.8 to 2.9 writes instead of 2.9 to 3.3; with only small flushes, 5.8 instead of 5.5 | At most 31 to 34 runs instead of 19 to 32. With 10 million IDs, a prefetched miss took 96, 128 and 112 ns instead of 75, 99 and 106 |
| A merge pauses 32 ms after each 256 KiB instead of 4, and half as long after each 3 flushes | The largest second of ledgers' keys fell from 34 to 13 MB, together with the first change | A merge holds its inputs and its output for longer |

The bytes of keys are from one run each of `tiered --rate 90000 --skew 0.95 --duration 76s` with two ledgers and one replica, which gives ledger 1 about half of its full-size load. The new binary also had other changes, and wrote
5% more log. Neither run was long enough for a merge of IDs, so their writes are from the simulation in `TestIDMergesBoundRunsAndRewrites`. The misses are from `BenchmarkUsedIDs`, old and new side by side.

**For IDs this mostly postpones.** I expected a wider merge to save a write for good. But a busy ledger already wrote an ID only about 3 times, so the lasting gains are the even rate and 0 to 15%.
In a run of 90 to 150 s at full size, only ledger 1 still merges. I estimate 100 bytes less for a posting there, from keys and IDs together; that was not measured.

## The cost of more runs

The benchmark's filters fit the processor's cache, and so it understated that cost. On 24 machines at 1.1 million postings/s, screening the posts' IDs took 0.34 cores on each replica of ledger 1, or 1 us for a post, beside its apply loop.
Two thirds were loads that a prefetch should have covered. The screen prefetched 8 keys in every filter; it now prefetches 256 keys in one filter at a time.

| 24 filters of 5 MB, ns for one probe, three runs | |
|---|---|
| 8 keys in every filter | 24.5, 24.9, 24.8 |
| One filter at a time, without prefetches; with a pass of plain loads first (prototypes, two runs) | 34.0, 32.5; 19.4, 22.5 |
| One filter at a time, 16 and 32 prefetches (prototypes, two runs) | 21.6, 21.2; 14.6, 13.8 |
| One filter at a time, 256 prefetches (chosen) | 11.5, 9.7, 10.7 |

That is 2.3 times as fast, for about 1.6 times as many runs. My guess is that probes of one filter share its address translations; this machine has no counters to confirm it.

## Not chosen

| Option | Why not |
|---|---|
| A factor of 16 at every size | The simulation reached 42 and 46 runs, and each adds a cache miss to every post |
| Larger memtables | 25 MB more on each busy replica for each doubling, and a longer copy on the applying goroutine when one grows |
| Merge only the filters, in memory | It nearly doubles the filters' memory, and a restart would have to rebuild them |
| Evict merged runs and tables from the page cache | A false positive of a filter would then read the congested disk on the applying goroutine |

## What still stands in the way

Logs and records are 70% of the bytes, and hold little besides entropy. In a dump of 402,000 postings on four ledgers, hashlocks and secrets were 22.3 of the logs' 37.7 MB, 10.7 of the journals' 28.3, and 5.4 of the outcomes' 10.4.
No column has over 8% of its file. At full size, the ledgers' logs were within 6% of three times their copy in the archive, so zeros and padding are no lever either.

| Option | Bytes for a posting | Verdict |
|---|---|---|
| Secrets with 128 random bits | About 140 of 1,030 | Declined again: secrets keep 256 bits. An attack on all of about 2^22 open hashlocks would need 2^106 hashes |
| Outcomes store the seed of a hashlock | About 45 | Not built. History would keep the seeds of refunded cycles' secrets, and each outcome would cost two more hashes |
