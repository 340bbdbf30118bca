# Why latency grew with the length of a run

## Problem

`tiered` at 420,000 postings/s on one machine had a p99 of 1.55 s over 90 s and 4.4 s over 200 s. A ledger's snapshot went from 4.6 to 9.8 s, so whole-state snapshots were the suspect.

## Cause

This is one run of d06a99d2 on 32 cores, with every node's metrics for each second. Compilers disturbed it from second 117 on, so it says nothing about later ones.

| Seconds | Worst p99, s | Ledger 1's apply loops | A write of its log, ms | What happened |
|---|---|---|---|---|
| 9 to 15 | 1.26 | 62 to 71% | 2 | Nothing |
| 43 to 47 | 1.48 | Up to 99% | 3 | Its three replicas wrote their states, and ledgers merged IDs: 260 MB/s beside the usual 350. The host withheld 2 cores |
| 65 to 73 | 1.74 | 56 to 90% | 4 to 16 | The device stalled. Ten snapshots ended together, after up to 7 s |
| 73 to 80 | 1.59 | 81 to 100% | 3 | The backlog, and an upload of 440 MB to the archive |
| 83 to 88 | 1.26 | 63 to 80% | 2 | Its three replicas wrote their states, in 1.4 to 1.6 s each |
| 95 to 106 | 3.30 | 35%, then 99% | Up to 62 | The device stalled, right after an upload of 600 MB in 2.6 s. Nine snapshots took up to 10.4 s |
| 110 to 114 | 1.29 | 61 to 71% | 2 | Nothing, with 13 million open debts |

The latency between episodes has no trend. A longer run has longer episodes, for the reasons below. The snapshots of 5 to 10 s were a symptom: one [pauses](disk-bandwidth.md) while the device is congested.

1. **The nodes wrote about 420 MB/s, which is all that the device sustains.** It accepts more for a while, and then stalls. States and the archive's snapshots were 48 MB/s of that.
2. **Background work came in bursts that grow with the state and the history.** The archive's first uploads fall due after about 70 s, and ran at up to 250 MB/s. A group's replicas apply the same entries, so their snapshots and merges coincided.
3. **A stall could start the deferred snapshots.** It slows every log, and one below 1 MiB/s ended its deferral. This follows from the code and fits the times above; the samples do not show when a snapshot began.
4. **An open snapshot slows the apply loop by 20 to 45%, for a time that grows with the state.** I first ruled that out, because snapshots take 1% of the ledgers' CPU time and those of seconds 83 to 88 did no harm. But that loop had a third to spare.
   On a slower machine, with the loop at 75% and no wait for the disk, the worst p99 rose about every 40 s, to 1.65, 1.69, 2.58 and 2.82 s. That is the period of ledger 1's snapshots; the run's samples were not kept to confirm it.
   In a cluster of one ledger with 5 million debts, its loop went from 47% to 71% busy during one.
5. **Recovery is slow.** Ledger 1 and the finder had a third of their time to spare, so a stall of 2 s raised the p99 for 10 s.

A heap also [loses its huge pages](huge-page-repair.md), which costs a few percent.

## Options

| Option | Verdict |
|---|---|
| Incremental states | Not built. The interval already follows the state's size. By its heap profile, about half of ledger 1's state in such a run is tombstones, which last about as long as one interval, and so are all new each time. |
| Incremental snapshots for the archive | Not built. Every upload of the first minutes is a group's first. |
| Pause the encoder for up to three times its work while the loop is busy | Built in 23402a61 and undone. I had blamed the encoder's use of the cache, but an open view without a reader slows the loop just as much. In two pairs at 170,000 postings/s, the slow period was 2.5 times as long, and the worst p99 was 944 and 905 ms against 901 and 827. |
| Keep the undo bits' generations in a small array | No gain alone: the miss moved to the bit. |
| Also prefetch a debt's undo bit with the debt (chosen) | Each modification had missed the cache for it. |
| Longer intervals under any heavy load | Lengthens restarts where each node has a disk to itself, for no gain. |
| Three times the intervals while the device's own counters show it busy (chosen) | They count all processes, and show the load before a stall. A replica's limit of 30 s of replay stays. The deferral lasts through a stall. |
| Replicas take turns (chosen) | Time slots on the group's clock need no message. A random delay would leave collisions. |
| An optional upload gets half of a fast log's rate (chosen) | 21 MB/s in this run, instead of 250. One that completes or repairs a chain has no limit. |
| The archive frees files in steps (chosen) | As [replicas do](../measurements/snapshot-stalls.md). Not measured: the run was too short for a removal. |

## Results

| Change | Gain alone |
|---|---|
| The prefetch | A ledger of 4 million debts without workers applied the same kind of entries with and without an open view, in turn. The view added 33, 21 and 24% before, and 13, 15 and 15% after. The undo log's share of the loop fell from 12.6% to 7.5%. With both versions at once on two cores each, the figures were 31 and 40% against 33 and 32%, and three pairs of clusters on that busy machine were within its noise. |
| The deferral on a busy device | States took 93 bytes for a posting in the first 30 s of the run above, and 41 in one run at 500,000 postings/s; from second 16 on, 92 and 13. The second run has other changes too. The long-run saving is smaller, because the two busiest ledgers are at the limit of 30 s. |
| Turns, the paced upload and the deferral through a stall | Unit tests only. Runs of 30 s have no such episode. |

**A p99 without a trend has not been shown.** One run of 190 s at 420,000 postings/s on a slow machine, with the pauses and without the prefetch, had worst seconds of 1.4 to 3.3 s. Its device stalled about every 25 s.

## Costs

- On a busy device, a restart of a lightly loaded ledger or a shard replays up to three times as much, but at most the 30 s that the busiest already had. Their logs take that much more disk, about 5 GB in this run by calculation.
- Waiting for a slot adds up to three slots: 0.8 s for a small state, and 6 s at 100 MB.
- A rebuild under that load replays up to three times as much of the archive's log, and what arrives during one upload.

`bench restart`, whose device is not busy, ran once with each version on four shared cores. A replica served after 0.6 and 0.6 s, a destroyed ledger after 1.5 and 1.8 s, and the whole cluster after 16.6 and 13.9 s.

## Memory

Memory follows the open debts, of which `tiered` adds 115,000 a second. With a constant 28,000 of them among 400,000 members, two ledgers with one replica took 48,000 postings a second for 80 s, in ever new pairs. The nodes had 1,265 MiB at second 20
and 1,341 at second 80, which is at most 28 bytes for a posting and within the collector's swings. In heap profiles of seconds 46 and 80, the finder and the gateway were constant, and only a ledger's filters of used IDs and keys grew steadily.

A report of 290 bytes for each posting, with changing members, came without its workload. Accounts explain such a figure: one opens with a member's first debt on each ledger, and is never removed.
By those profiles it takes about 160 bytes in each replica of each ledger that it uses, 310 in each finder and 115 in each replica of shard 1.

It levels off. Four ledgers with one replica and one finder took 2.8 million posts and their cancellations between random pairs of 150,000 members, with at most 20,000 debts open:

| Postings | Accounts | Live heap of all nodes, MiB | Of the finder |
|---|---|---|---|
| 200,000 | 292,114 | 319 | 80 |
| 400,000 | 441,632 | 400 | 85 |
| 1,200,000 | 588,998 | 343 | 89 |
| 2,200,000 | 599,637 | 371 | 88 |
| 2,800,000 | 599,952 | 453 | 89 |

The sum swings by 100 MiB with the memtables of used IDs. Between its minima at 1.2 and 2.2 million, it rose by 29 bytes for a posting. The profiles show no lasting growth but the filters of used IDs and keys.

## What stands in the way

- An open view still slows the loop by about 15%, for about 0.25 s for each million debts on a fast core and 1 s on a slow one. A loop that is over 85% busy gains a backlog meanwhile. Compressing and writing outside the view would shorten that by a third.
- The device. Most of its bytes are logs and history.
- The archive keeps at most 1,024 segments, which is 25 minutes of this load. Every group then uploads its whole history that often, so those bytes grow with the history until `history_retention`. That needs incremental uploads, or more archives. No run was that long.
- A replay is bounded by 30 s or by twice the state, whichever is more.
