# The cost of a leg

## Problem

`bench settlement` was at 1.20 times PostgreSQL on 8 cores, where the target is twice. A 4-hop cycle cost about 100 us over all
replicas, and twice needs about 62. The ledgers' `Apply` was 42% of it, their transport, logs and history 24%, the shard 21%, and the gateway
and the load generator 13%. The aim was to halve the cost of a leg, from its reservation to its archiving.

**That aim was missed:** a leg takes about 20% less, and a whole cycle about 25% less.

All figures are from a shared machine at a load average of 15 to 100, where one binary's time varies by 30% between runs. So each
comparison of `BenchmarkSubmitted` ran its binaries at once on one core. A "point" is 1% of the samples of a cluster's profile.

## What bounds a leg

**The wrong guess**, shared by the earlier entries, was cache misses. `BenchmarkSubmitted` with a hundredth of the debts, and with
claims in the entry of their reservations, was only 6 to 25% faster. Cachegrind counted about 13,000 instructions for a leg, and most
functions ran at 6 or 7 instructions a nanosecond. No function had more than 5% of them. Prefetching had hidden the misses, and itself
took 2,500 instructions. So 100 instructions cost 14 ns, and only removing work helps.

## Changes

| Change | Gain |
|---|---|
| A name of up to 11 bytes is its own key in `StringSet`; IDs are validated four bytes at a time; a leg's record is written through a 256-byte window | 5% of a leg, together. Name look-ups fell from 2.2 to 0.9 points |
| One 256-byte record for a submission, its first attempt, its first leg and its ID; sets of legs by state; one probe of the tombstones; SHA-256 in batches, since removed | 20% with the row above |
| A search for a kind of history key that was never written returns at once | 1.1 to 0.3 points; with the rows above, 28% |
| Prefetches queue in a fixed array; named allocations are parsed and hashed once, and descend no tree; fewer checks for open views | 11 to 14% of a leg. Partitioning the debts had added 8% |
| Tombstones of refused cycles have their own index | Their probe had missed the cache: 0.87 to 0.35% of `BenchmarkMarket`, in its two modes |
| `fast_history` writes no S2 | 5.2 points, less about 1 for more bytes in the page cache |
| A heap whose collection is costly may grow by six times what is scanned | Marking fell from 4.2 to 2.3 points |
| The shard prefetches a record without the compiler's nil check, which was a blocking load | 0.9 points |
| The load generator skips a reply's legs while the audit is deferred | About 0.6 points; not isolated |
| A leg copies only the fields of an open obligation that its record stores | 1 to 4% of a leg |
| Used IDs are sorted by position | 5% of `BenchmarkUsedIDs` |

The old and the new ledger gave the same results, snapshots, journal batches and history keys for 400 sequences of the property test.

## What failed

- **SHA-256 in batches.** A cycle needs 36 sums of one block each over all replicas, which are 4.2 points. Commit 1c0d90d hashed 16 at once
  with AVX-512, in 34 ns each against 85, and saved 2 to 3 points. It was removed: 120 lines of assembly, and results that are
  valid only after a flush, are too much to maintain for that.
- **A profile-guided build**, with the script in abe4576. A cluster's profile saved 3 to 7% of a leg in the benchmark, but nothing that stood
  out from the noise in a cluster: `Apply` was 50.5% of the samples against 51.4%, without page faults. It also made `sha256.Sum256`
  allocate, for 2 points, unless that function's samples were dropped from the profile, and it adds 2 CPU minutes to a first build.
- Prefetching a free record at each allocation, instead of for each group of commands: 2 to 4% slower.
- Groups of 8 commands, chunks of 1,024, one burst of prefetches for each group, and one line for each hash slot: all within the noise of 5%.
- `SCHED_BATCH` for every process: no gain in one run.

## Not built

| Idea | Why not |
|---|---|
| A separate path for a swap with one leg that is locked at once | Perhaps 4,000 instructions instead of 10,000, but every rule would be written twice, and 46% of found swaps have more legs. |
| Indexing tombstones only when a repetition may have arrived | The test would rest on first timeouts that ascend, which skewed clocks break. |
| `O_DIRECT` for history | The page cache takes about 3 points. Direct writes gain only from about 1 MB each, and make `Apply` depend on the device's latency. |
| No used ID on a ledger for a client's cycle | 4 points, but it keeps a settled cycle from being abandoned after its history has expired. |

## Result

`BenchmarkSubmitted` on cold caches, old and new at once, three times: 2,918, 2,759 and 2,865 ns a leg before; 2,348, 2,270 and 2,296 after.
That includes what partitioning the debts has added.

One run each on the same 8 cores, in this order, at a load average of 40 to 55. Cervane's ran for 16 s, and PostgreSQL's for 12 s.

| | In flight | Cycles/s | us a cycle |
|---|---|---|---|
| New, `batch_window=70ms` | 100,000 | 85,586 | 84 |
| PostgreSQL | 100,000 | 51,855 | 146 |
| Old, `batch_window=50ms` | 80,000 | 67,706 | 108 |
| New, `batch_window=50ms` | 80,000 | 91,978 | 77 |

That is 1.65 to 1.77 times PostgreSQL, and short of twice. Other runs, with the batched SHA-256, took from 62 to 84 us. In runs this short,
4 to 16% of the time goes to the first touch of 11 GiB of heap; after 25 s it was 1%. Windows of 80 and 120 ms lowered the share of
the kernel's system calls from 11.5 to 11.1 and 10.3%, but need more cycles in flight, and no run with them took less CPU time for a cycle.

The profile is still flat. The ledgers' `Apply` is about 40% of it, the shard 21%, and the gateway and the load generator 11%.
