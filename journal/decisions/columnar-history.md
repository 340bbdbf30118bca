# Columnar history

## Problem

History on three replicas was to take at most 700 bytes for each obligation in equal chains. It took 1,122 when the finder
used 1.48 legs for an obligation, and about 850 at 0.94 legs. `tiered` took 1,290 to 1,385, so five minutes at 275,000
postings a second needed 107 GB. Ledgers' records were 70% of both; see [ledger-journal.md](ledger-journal.md#size).

Every figure here is one run on a 32-core machine at a load average of 30 to 150, where code runs about half as fast as on an
idle one. Variants ran side by side unless they are in different tables.

## What the records hold

Dumps of ledger 1 under `tiered` at 60,000 postings/s: 1.58 million legs, 922,000 secrets and 738,000 posts in 339 MB. A claim
follows its lock after 80 ms at the median and 320 ms at p99; on ledger 7, 280 and 440 ms. The secrets alone are 0.087 of the size.

| Design | Result |
|---|---|
| Columns within one block | Not built. A leg keeps its hashlock and its secret: an estimated 0.55 of the size. |
| Self-contained groups of several seconds | Not built. The busiest ledger would decode 30 MB for one look-up. |
| A background pass over sealed segments | Not built. It does the same work and writes twice, and when it yields, the disk fills at the rate that it was meant to cut. |
| References between records of the journal | Not built. The finder, gateways and Apply would each need earlier batches. |
| Copying fields that equal an earlier one, without arithmetic or Huffman codes | Not built. Estimated at 0.47, for about the CPU of S2. |
| Delay a block, put the secret in its lock, and let the claim refer back (chosen) | 0.24 to 0.35. The store returns the same bytes, so no reader and no digest changes. |

A block waits until its locks are claimed, for at most 600 ms or 32 MiB. It never refers to another segment, so retention
still deletes whole files. A snapshot forces the waiting blocks out, and a crash loses them like any other unwritten record.

| Size as a share of the batches | S2 | Blocks of 64 KiB (chosen) | Of 256 KiB |
|---|---|---|---|
| Equal chains, ledger 1; a third of the result is requests and transfers, which stay with S2 | 0.70 | 0.351 | 0.342 |
| `tiered`, ledger 7 | 0.78 | 0.324 | 0.309 |
| `tiered`, ledger 1 | 0.70 | 0.243 | 0.242 |

Of ledger 1's 82 MB, secrets are 30, locks 27, claims 12, posts 7 and opaque bytes 6.

## CPU

The aim was no more CPU than S2, and it is missed. I guessed 170 ns a record; the first version took 900.

| Version | Encoding ledger 1, ns a byte (S2: 1.3 to 1.7) |
|---|---|
| Parsed locks stay in memory, and a claim compares itself with them: six dependent cache misses | 10.6 |
| A fingerprint and one cache line for each lock; varints without branches; constant columns skip Huffman coding | 5.7 |
| Slots by submission number instead of a hash index; smaller caches; buffers reused | 5.2 to 6.5: no gain here. In a cluster, 18.4% of the replicas' CPU became 15.3%. |
| Six blocks for each wake-up | 15.6% and 15.2% in a cluster. Removed. |

The profile is then flat: parsing 27%, prediction 30%, finding the lock and SHA-256 20%, Huffman coding 14%.

| `tiered`, 40,000 postings/s for 40 s | Cores | Writing records, share of the replicas' CPU | Ledger records | All files of history |
|---|---|---|---|---|
| S2 (`fast_history`) | 4.4 | 6.4% | 826 B a posting | 1,113 |
| Columnar (default) | 4.7 | 15.3% | 343 | 627 |

That is 8 us a posting, beside the applying goroutine, which no longer copies the records into a block. At the required peak it is
0.02 cores for 44% of the disk, so it is the default. A policy that falls back to S2 on a busy machine was not built: a long run at
the highest rate is the one that needs the space. When claims are seconds late, as on an overloaded machine, the share rises to 0.5.

The rest of the store is small in the same profile: snapshots 1.7% of the replicas' CPU, used IDs 1.8%, keys 0.9%, writebacks 0.3%.

| Longer runs: bytes of history for a posted obligation, as `cervane bench` reports them | S2 | Columnar |
|---|---|---|
| `peak`, 3 minutes, with `snapshot_bytes=4000000` so that little stays in memory | not run | 673 |
| `peak` with every debt settled, 15 minutes | not run | 571 |
| `tiered-peak`, 30 and 12 minutes | 1,385 | 764 |

Five minutes at 275,000 postings a second then need 52 to 63 GB of history, computed and not run. The shard's outcomes are now a
third of it, and were left with S2, because columns would cost the shard CPU too.

A snapshot encodes the queued records and writes the waiting blocks on the applying goroutine. That pause was not measured.

## Reads

Decoding costs 4 to 7 ns a byte, and 1.2 to 4 for the locks of each of the two to six blocks that a block refers to. Decoded
blocks are cached through weak pointers: a sequential reader decodes each once, and nothing stays after a collection.

A page's budget charges four times the decoded bytes. Charging four times the minimum too cut a small ledger's statement from 256 to
64 batches a page, which the compatibility test caught; batches at nearby cursors now cost what they did.

| `BenchmarkHistory`, 500 entries: median and greatest ms | S2 | Columnar |
|---|---|---|
| Bytes for a leg | 176 | 81 |
| A statement's page, which now has fewer batches | 6.4, 152 | 2.0, 47 |
| A participant's settled obligations | 7.1, 169 | 1.9, 36 |
| One claimed swap, in a block that is not cached | 0.4, 0.6 | 1.8, 10 |
| 1,000 consecutive claimed swaps | 9.5, 17 | 10, 28 |

## Memory

Thirty minutes of `tiered-peak` grew from 3.3 GiB at minute 3 to 4.6, and by 0.6 GiB in the second half. Heap profiles at minutes 12,
19 and 27 show no leak. That traffic leaves 810 debts a second open, and the ledgers' heaps grew by 205 bytes for each on each replica.
With every debt settled, 15 minutes of `peak` stayed between 4.0 and 4.4 GiB, and read 4.4 at minutes 3 and 15.

- The posting order looked like a leak, at 15 MB for 313,000 debts. It is compacted at twice the open count.
- Block indexes and filters of history grow by about 2 KB a second in the whole cluster, computed from their unit sizes.
- A gateway went from 91 to 177 MB in one stall and stayed there, with 75 MB held by Go and 88 MB in huge pages. The kernel
  collapses ranges that the runtime has partly released. [long-runs.md](../measurements/long-runs.md) has the fix for small heaps.
