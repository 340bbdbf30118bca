# The cost of a leg

## Problem

`bench settlement` was at 1.20 times PostgreSQL on 8 cores, where the target is twice. A 4-hop cycle cost about 100 us over all
replicas, and twice needs about 62. The ledgers' `Apply` was 42% of it, their transport, logs and history 24%, the shard 21%, and the gateway
and the load generator 13%. The aim was to halve the cost of a leg, from its reservation to its archiving.

**That aim was missed:** a leg takes about 30% less. A whole cycle takes about 35% less.

All figures are from a shared machine at a load average of 15 to 70, where one binary's time varies by 30% between runs. So each
comparison ran its binaries at once on one core. A "point" is 1% of the samples of a cluster's profile.

## What bounds a leg

**The wrong guess**, shared by the earlier entries, was cache misses. `BenchmarkSubmitted` with a hundredth of the debts, and with
claims in the entry of their reservations, was only 6 to 25% faster. Cachegrind counted about 13,000 instructions for a leg, and most
functions ran at 6 or 7 instructions a nanosecond. No function had more than 5% of them. Prefetching had hidden the misses, and itself
took 2,500 instructions. So 100 instructions cost 14 ns, and only removing work helps.

## Changes

| Change | Gain |
|---|---|
| A name of up to 11 bytes is its own key in `StringSet`; IDs are validated four bytes at a time; a leg's record is written through a 256-byte window | 5% of a leg, together. Name look-ups fell from 2.2 to 0.9 points |
| One 256-byte record for a submission, its first attempt, its first leg and its ID; sets of legs by state; one probe of the tombstones; SHA-256 in batches | 20% with the row above |
| A search for a kind of history key that was never written returns at once | 1.1 to 0.3 points; with the rows above, 28% |
| Prefetches queue in a fixed array; named allocations are parsed and hashed once, and descend no tree; fewer checks for open views | 11 to 14% of a leg. Partitioning the debts had added 8% |
| Tombstones of refused cycles have their own index | Their probe had missed the cache: 0.87 to 0.35% of `BenchmarkMarket`, in its two modes |
| A profile-guided build | 5 to 7% of a leg |
| `fast_history` writes no S2 | 5.2 points, less about 1 for more bytes in the page cache |
| A heap whose collection is costly may grow by six times what is scanned | Marking fell from 4.2 to 2.3 points |
| The shard prefetches a record without the compiler's nil check, which was a blocking load | 0.9 points |
| The load generator skips a reply's legs while the audit is deferred | About 0.6 points; not isolated |
| A leg copies only the fields of an open obligation that its record stores | 1 to 4% of a leg |
| Used IDs are sorted by position | 5% of `BenchmarkUsedIDs` |

A cycle needs 36 SHA-256 sums of one block each over all replicas. `base/digest` hashes 16 at once with AVX-512, in 34 ns each against
85 for the standard library, which other processors and longer messages still use. That is 2 points for 120 lines of assembly.

The old and the new ledger gave the same results, snapshots, journal batches and history keys for 400 sequences of the property test.

## What failed

- A profile of the benchmark alone guided the compiler to no gain. Only a profile of a cluster did.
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
