# The CPU time of the columnar codecs

## Problem

In the merged profiles of ledgers, shards and the archive under `tiered --rate 420000`, the codecs of [history](columnar-history.md) and of [log entries](bytes-for-a-posting.md) took 22%.

| Share of 16.2 cores, in % | Second 30 | Second 130 |
|---|---|---|
| Encoding journals, on three replicas | 11.6 | 10.7 |
| Encoding outcomes, on three replicas | 3.7 | 3.3 |
| Compressing entries once; decompressing them twice | 3.1; 3.5 | 2.3; 3.4 |
| Writing the journal's records and indexes, on the applying goroutine | About 7 | |
| Writing and syncing the log; appending to files, with the kernel | 1.6; 1.0 | 1.3; 1.3 |
| Used IDs: get and put; flushes and merges | 2.3; 0.5 | 1.7; 0.7 |
| Keys: flushes and merges | 1.0 | 1.4 |
| Reducing batches for the finders | 1.0 | |

Only [flushes and merges](merge-bytes.md) grow with the run. The aim was half of the CPU time. It is missed: the codecs take about 30% less in a cluster.

## Changes

The formats are unchanged, so no version is needed, and earlier releases read the new blocks. Until the last change below, the journals' blocks were equal byte for byte.

- Symbols and numbers go to arrays of a fixed size, without a check of capacity or a write barrier, and one loop packs the mantissas. `writeNumber` had 65 instructions.
- Varints, prefixes and short names are handled as words, in a buffer with slack.
- The journal's encoder has its own functions, parses one record and encodes it at once, and keeps offsets instead of slices. Its fingerprint multiplies words in place, with secret keys.
- A Huffman encoder for small alphabets uses four histograms and does not compress its table. It costs 0.3 to 0.7% more bytes.

A dump of 402,000 postings, from `tiered --rate 70000 --skew 0.95` on four ledgers, was replayed with old and new sharing one core, on a machine with a load average of 35 to 50. Each figure is one run of 5 s.

| CPU time, new as a share of old | Runs |
|---|---|
| Journals, 320 to 370 ns a record before | 0.79, 0.78 |
| Compressing entries | 0.83, 0.89, 0.81 |
| Decompressing entries | 0.83, 0.91 |
| Outcomes | 0.94, 0.79, 1.19 |

The noise hides each change's gain alone. By shares of the profile, Huffman coding fell from 19% to 10%, which is about half of the gain. Tags in the dictionary's slots gained 1 to 3% on entries.

In a cluster, two ledgers with one replica ran 45,000 postings/s, old and new at the same time on the same three cores, three times.

| | Old | New |
|---|---|---|
| Encoding journals, ms in 6 s | 440, 320, 420 | 240, 260, 290 |
| Compressing entries and outcomes, ms in 6 s | 280, 360, 320 | 220, 190, 290 |
| The ledgers' CPU time, s in 22 s | 9.43, 10.10, 10.01 | 8.92, 9.71, 9.29 |

That is 5.5% of the ledgers' CPU time. It costs 0.5 MB for each journal's encoder and a copy of its largest block, and the journal's predictions are now written once for each direction.

## What failed

| Guess | Result |
|---|---|
| Half of the instructions would take half of the time | It took 0.8. The offset of a varint depends on the one before it, and whether a name is new, a part explicit or a leg the first of its swap is unpredictable |
| Profile-guided optimization of the whole binary | No gain in a cluster: 24.3 and 24.7 s of CPU time against 22.0 and 24.7, side by side. In the replay it gained 4 to 30% on the old codecs |
| `GOAMD64=v3` | From 14% faster to 9% slower in single replays, which is noise. It would also fuse multiplications, so that floating-point results could differ between builds |
| The host disables speculative store bypass | A loop whose stores have late addresses ran at 1.0 ns an iteration, against 0.8 |

## The limit, and what stands in the way

A record has about 75 bytes, 11 varints and 18 symbols, and every third one needs a SHA-256. At 3 cycles for a varint and 2 for a symbol, with the hash and two copies, that is about 45 ns, against 230 to 290 now.
The profile is flat: varints 22%, Huffman coding 10%, SHA-256 7%, and nothing else over 5%.

| Option | Why not |
|---|---|
| The ledger passes parsed records to the encoder | It saves the parsing, 28% of this encoder, but adds stores to the apply loop, which is the scarcer resource |
| One replica encodes | A check by the others is a decoding, which now costs more than encoding |
| Assembly with `PEXT` for varints | An estimated 10% of this encoder, which is under 1% of a posting, for a second implementation |
| Copy unpredicted varints, or use S2 for outcomes | More bytes, and [the disk](merge-bytes.md) is the tighter limit |
