# A ledger's debts in partitions

## Problem

For 500,000 discharges a second, ledger 1 applies 214,000 postings a second with their legs, and has 18 million debts open after five
minutes. With the two workers of [ledger-pipeline.md](ledger-pipeline.md) its apply loop was full at 125,000 to 140,000, while the
process used 2.3 of 8 cores. Two thirds of that loop was work on debts: posts, the pairs' trees, allocations, and prefetching them.
The aim was half the serial time, and no more CPU time without workers.

## Design

That entry rejected partitions because a leg's record has both parties' balances, and dealers are a party to most legs. That holds
for funds, but not for debts. Everything that a command does to debts concerns one debtor, and a command needs only one bit from
them: whether its ID is new, or whether its pair can carry its amount.

So the apply loop keeps swaps and funds, and queues operations for four partitions by debtor. Each partition answers *probes* for the
commands ahead, with "certainly" or "unknown". The loop checks the second kind exactly, after it has brought that partition up to
date. Every result is that of serial execution, so no rule depends on the partitions. A leg's allocations reach its response later.

| Option, not built | Why not |
|---|---|
| One worker for all debts | It would take 68% of the old loop's time. |
| Debts first, with a rollback when funds refuse a leg | Scarce cash makes refusals common, and a rollback undoes every later operation of the partition. |
| A new rule: a refused leg holds its debts until the batch ends | A repeated command could then refuse another cycle, and version 2 would need a second path. |
| Other cores only prefetch | Most of a miss here seems to be its address translation, which another core cannot do. |

One rule did change. Partitions close debts in no fixed order, so from version 3 a replica's digest sums the hashes of used IDs.
Entries of version 2 run without workers.

The tasks last about 0.1 ms, and timer slack can delay a woken goroutine by 1 ms. So the pool takes no lock, an idle worker polls for
0.25 ms, and the apply loop runs any task that it would otherwise wait for. The polling costs about 1 us of CPU for each posting.

## Method

The log of ledger 1 of a cluster that ran `tiered` at 180,000 postings/s for 45 s was replayed on a real history, with a timer slack
of 1 ms: 2.4 million postings and 1.3 legs for each. Four entries were joined into one, as at 690,000 postings/s. Copies of the debts
that it left open were posted first, up to 15.5 million. Every variant wrote the same journal, keys, used IDs and responses.
`BenchmarkMarket` needs no recording. It has 15 million open debts too, but 2.1 legs for each posting, and some refusals.

The machine had 32 cores and a load of 55 to 120 (from 15 for the single changes), so workers were often descheduled. The variants of each column ran at the same time.
Figures are us for a posting with its legs. No run was on an idle machine.

## Result

| Recorded log | Elapsed in `Apply` | CPU time of the process |
|---|---|---|
| Before, with its two workers | 4.9, 4.7, 5.7, 6.0, 6.4, 6.4 | 8.7, 8.5, 9.0, 8.9, 9.7, 8.6 |
| With only the cheaper swaps and legs of the same round | 4.3, 4.3, 4.9, 5.3, 6.0, 5.8 | 7.8, 7.9, 7.8, 8.1, 8.9, 8.0 |
| **With partitions too, three workers** | **2.2, 2.3, 3.3, 3.6, 3.6, 4.5** | 8.5, 9.4, 9.6, 9.5, 9.8, 9.7 |
| Before, no workers | 6.1, 5.8, 6.5 | 8.0, 7.8, 8.2 |
| Cheaper swaps and legs, no workers | 5.3, 5.2, 5.6 | 7.2, 7.1, 7.2 |
| With partitions too, no workers | 5.0, 5.2, 5.7 | 6.7, 6.7, 7.0 |

`BenchmarkMarket` went from 11.5, 10.5 and 11.6 to 6.3, 4.8 and 6.7, at 16.4 to 17.2 of CPU time either way. An earlier version took 3.8
at a load of 33.

The apply loop's own work is 1.9 us, nearly all for swaps, and no longer grows with the open debts. The slower runs presumably waited for a
descheduled worker. The partitions take 2.2 to 3.0 us together, the journal 1.2 and preparation 0.9, so the loop is still the limit.

## Each change

Unless stated, these are single runs without the added debts, with three workers.

| Change | Before | After |
|---|---|---|
| The first version, against the old workers | 4.7 | 4.8: no gain |
| A post that opens an account needs no exact check; invalidated probes in a Bloom filter, not a Go map | 4.4 (old workers) | 3.0 |
| Larger chunks of the tables, and a tree's links in one cache line: CPU time, no workers, 15.5 million | 8.1 | 7.6 |
| The journal's batch in a buffer that a worker has cleared, instead of a copy: the loop's `FinishEntry` | 0.39 | 0.10 |
| Probed keys in one prefetched table, not two Go maps: the probes | 0.50 | 0.33 |
| 40 and 20 chunks ahead instead of 16 and 8: the loop's waiting and helping, at a load of 115 | 0.66, 0.88 | 0.42, 0.50 |
| Posts' keys hashed 16 at a time: CPU time, no workers | 7.2 | 6.8 |
| Prefetching the ends of the tables, and records filled in place: CPU time, no workers | 5.8, 6.8, 7.3 | 5.7, 6.5, 6.7 |
| Failed: each worker prefers its own partitions | 2.26, 2.19 | 2.31, 2.26 |
| Failed: submitting a block before each amendment | 2.95 | 2.87: within the noise |
| Two workers instead of three, 15.5 million | 3.5 | 3.8, for 5% less CPU time |
| `Restore` of 3 million debts, by partition | 2.8 s | 1.2 s |

- **The wrong guess** was that new accounts are rare. Enough posts opened one to send most chunks down the serial path.
- Random conflicting commands found only three of nine faults that were planted in the probes. Five written cases find the other six.

## Limits

- An amendment, cancellation, hold or payment awaits its partition, and so does a leg that names its obligations. With amendments
  for 1.25% of the postings the loop took 2.9 us against 3.7 with the old workers. At 5% there was no gain, for three quarters more
  CPU time. Submitted cycles with allocations gain only the preparation and the journal.
- Huge pages cover 4 GiB of heap, which a ledger outgrows at about 20 million debts. There, 16 GiB gave 2.6 us against 2.8 in one run,
  but each further 4 GiB costs every idle process 4.7 MB.
