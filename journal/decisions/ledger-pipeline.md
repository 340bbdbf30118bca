# A ledger's apply loop as a pipeline

[ledger-partitions.md](ledger-partitions.md) has since replaced the workers, and partitioned the debts.

## Problem

On separate machines the cluster stopped at 175,000 discharges a second, with ledger 1's apply loop 95% busy. For 500,000 that
ledger needs 215,000 postings and 450,000 legs a second: under 1 us of serial time for a posting and about 1.5 us for a leg, or
4.1 us for a posting with its 2.1 legs. On one machine the total CPU time of three replicas decides instead.

**The aim was missed.** On a shared machine the serial time fell by about 30%, to 5.0 us, and the CPU time without workers by about
15%. On an idle machine the gains were smaller: 17% with workers, and 11% without.

## Method

The figures come from the log of ledger 1 of a cluster that ran `tiered` at 150,000 postings/s for 45 s, replayed on a real history:
2.1 million postings, 4.4 million legs in 2.6 million swaps, and 584,000 debts left open. 41% of the legs follow another leg of
their swap, a third are set off, and 10% belong to a cycle that lies wholly on the ledger. Ledger 1 receives almost no relayed
secret, because its short commit delay makes it the first to reveal. Every variant wrote the same journal, history keys, used IDs,
responses and snapshot as the old code. `BenchmarkMarket` generates this mix, with 2 million open debts, and needs no recording.

The machine was shared, at a load of 35 to 100 on 32 cores, and has no performance counters. The same binary took 7.3 to 10.0 us,
so only variants that ran at the same time compare. Each cell is one such run: thread CPU time for a posting with its legs.

## Less work

| Change | Before | After |
|---|---|---|
| A chunk directory of 8 instead of 16 bytes for each entry | 8.66 us | 8.89: no gain alone |
| Commands prepared once (names, hashes, the debt's digest), a swap opened once for its consecutive legs, and one prefetch instruction for each address, nine groups ahead | 8.89 | 8.05 |
| Addresses queued and issued in a loop, for groups of 8 commands | 7.99 | 7.57 |
| Records filled in place, results in registers, varints and flags without branches | 7.66 | 6.46 |
| Allocations encoded in place | 8.45 | 8.39: within the noise |
| Prefetches spread over the group's commands | 9.06 | 8.77 |
| Prefetching for writing | 8.67 | 8.38 |
| Prefetching the ends of the journal, the response and the reveals | 8.38 | 8.17 |
| All of these | 7.31, 9.38 | 6.14, 7.79 |
| All of these on ledger 7, with the caches evicted before each entry | 7.10, 6.97 | 6.28, 6.43 |

The gains do not multiply to the total, and the first four together gave 25% at a load of 40 but 15% at a load of 90.

- **The wrong guess** was that the 20% spent in blocking loads would vanish with prefetch instructions. Half of it moved to the
  instruction itself, presumably waiting for its address translation, and much of the rest to later stores.
- A dependent load takes 170 to 290 ns here, even within 16 MiB. Bursts of up to 80 prefetches cost 10 to 15 ns for each line, and
  bursts of 320 twice that or more. Groups of 4 and 16 commands were within 2% of 8; groups of 2 equalled the spread bursts.
- A struct that is built from narrow fields and then copied makes the processor wait for all earlier stores, including those
  that miss. A dozen such lines held an eighth of the samples.
- The finder's planning took 12.2 and 12.5 s with prefetch instructions, against 12.7 and 13.3 s with loads.

## Workers

One goroutine prepares chunks of 256 commands ahead, and one encodes and indexes the journal behind, in blocks of 512 records.

| | Apply loop | Whole process |
|---|---|---|
| Old code | 7.31 us | 9.03 us |
| No workers | 6.14 | 7.82 |
| Workers | 5.04 | 9.54 |
| Workers as first written, against none in the same run | 7.76 against 8.32 | 13.2 against 10.5 |

The first version gained almost nothing: filling a record in memory that another core had just read took as long as encoding it.
`PREFETCHW` of the next records, and a prefetch of the prepared commands and their strings, recovered that. Workers still add a
fifth to the process's CPU time, so a node starts them only when its apply loop is 60% busy, and stops them below 30%.

- A node's timer slack can delay a woken goroutine by a millisecond. So the apply loop never waits for the preparing worker: it
  prepares a missing chunk itself. It waits for the journal only at the end of an entry and before it searches the current batch.
- A replica's digest covers the order of its history writes. From version 3 the journal's index chunks are written at the end of
  the entry, in key order, with or without a worker. Entries of version 2 keep their order, and so encode their journal in line.
- Used IDs stay in the apply loop. A post must see the ID of a debt that closed earlier in its entry, and they cost about 3%.

## On an idle machine

A log of 25 s at 180,000 postings/s, with history blocks in S2. Each column has three runs, in which the variants ran at once.

| | Elapsed in `Apply`, us | Whole process, us |
|---|---|---|
| Old code | 9.1, 8.8, 7.8 | 10.2, 9.8, 8.7 |
| No workers | 8.3, 7.7, 6.9 | 9.2, 8.7, 7.8 |
| The preparing worker alone | 8.3, 7.8, 7.2 | 10.3, 9.7, 9.0 |
| Both workers | 7.6, 7.3, 6.8 | 11.5, 10.9, 10.3 |
| Old code, locked to a thread (other runs) | 6.5, 6.7, 6.7 | 8.1, 8.2, 8.3 |
| No workers, locked to a thread (those runs) | 6.6, 5.8, 5.6 | 8.2, 7.3, 7.1 |

An earlier comparison there, before the prefetches were spread, showed no gain at all: 6.8 to 7.6 us against 6.9 to 8.0.
The replays on the shared machine were locked to a thread. Locking only during each `Apply` gained nothing there (8.2 and 8.3 us
against 8.1 and 8.4), so nodes do not lock.

## Not built

Partitioning the state. A leg's record holds both parties' balances after it, and 150 dealers are a party to most legs, so
nearly every command of an entry depends on an earlier one. Debts could apply on one core and funds on another, with the grant of
each leg predicted and checked. But handing over one record already costs about 70 ns here, and that design needs several for each leg.

The profile is now flat: prefetching takes a fifth of the apply loop, handing over the journal's records 15%, and no other
function 5% by itself. The next steps are one record for a found cycle's submission and swap (about 8%), or splitting a busy currency over two ledgers.

## Growth and snapshots

Equal shards of a hash table all double within a few thousand insertions. Their shares now span a factor of two, which spreads the
doublings evenly and, unlike staggered load limits, costs neither memory nor longer probes.

Six snapshots during the replay raised the apply loop from 6.14 to 6.44 us, and the process from 7.82 to 8.47 us. Copy-on-write
did not show in the profile, so their frequency was left as it is.
