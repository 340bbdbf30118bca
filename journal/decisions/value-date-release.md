# The pace of a value date

## Problem

Each entry made up to 20,000 debts nettable, whatever else was queued. Under load a ledger applies hundreds of entries a second, so it did little else: with 10 million
debts on one date, writes waited up to 8 s and unrelated cycles 16 s. An idle ledger, with five entries a second, was limited to 100,000 debts a second instead.

## Design

The pace must be equal on all replicas, so it can depend only on the log. But how much time a ledger has is known only outside the state machine. So it has two parts:

- **A floor by the ledger's time:** 1,000 debts in each 50 ms. It needs no other component.
- **Requests of the leader** (`node/ledger_release.go`). Every 50 ms it logs a command for up to 25,000 more. The number grows by 1,000 while the apply loop was less than 90% busy,
  and falls by a tenth otherwise. It began with 60% and a quarter. Several commands in one entry count as one, so a ledger that is behind does not make up for them. A close's round asks for 20,000 itself.

Debts are released by due time and then by sequence, which keeps each pair's oldest debt first and is the order of their [rows](deferred-debts.md). The four partitions
store them in parallel. A command or a client's leg that names a due debt releases it at once. The finder searches released debts after new posts.

The release stops at 22.5 million debts in memory, so that posts that are due still find capacity. A close then does not wait for it.

## Options not taken

| Option | Why not |
|---|---|
| A higher fixed rate | It fits one machine and one load. |
| The finder asks for more | It is end-to-end, but the finder buffers released debts cheaply and gives them a lower priority, and the release would depend on a finder that runs. |
| Round robin by debtor | It needs a further index, and a debtor has at most a million debts, which take a few seconds. |

## Results

`cervane bench value-date` on 0b026e70: 10 million invoices among a million members, one replica and no commit delay. These are single runs on a 32-core machine, on which two
other cases ran at the same time on other cores. The figures for 0.4.0 are from two earlier runs of similar invoices, on four cores of a busy machine.

| | 0.4.0 | 4 cores | 14 cores | Target |
|---|---|---|---|---|
| Released after | | 61 s | 65 s | |
| Netted after | 109, 115 s | 122 s | 95 s | **Missed**: 50 s |
| Slowest unrelated post | 6, 8 s | 0.09 s | 0.06 s | |
| Slowest unrelated cycle | 13.6, 16.2 s | 0.34 s | 0.80 s | 2 s |
| CPU of the ledger, the finder and the shard | | 147, 177, 41 s | 167, 213, 45 s | |

The netting is 16.6 million legs. On four cores its 364 s of CPU alone take 91 s. With 14 cores the release was no faster, at 150,000 debts a second, so the pace and not the CPU limited it.

A likely cause, which is not tested: the pacer holds the apply loop at 60%, and the ledger's workers start only at 70%, so the legs never get them. The latency has room for a
higher share. The finder also needed 30 s after the last release.

## The limit is the apply loop

That guess was half right. Samples of the metrics every 4 s showed two phases. While debts arrive, the finder links only the larger half, and is half idle, so the ledger's 60% set the pace of both.
Afterwards, in a run of 3 million on four cores, the apply loop was 100% busy with legs. So the time is the loop's total work, plus what the pacer leaves idle.

| Change | Gain alone |
|---|---|
| The limit is 90%, above the 85% at which workers start | Not separated from the next |
| The order of released debts is compacted in sequence, instead of one deletion from its B-tree for each closed debt | The deletions were 11% of the apply loop's samples |
| A busy interval cuts the request by a tenth instead of a quarter | With a quarter, the loop averaged 78% |

| 10 million on 16 cores, while `open-debts` used the other 16 | The first two changes | Before | The first two again |
|---|---|---|---|
| Released after, s | 49.3 | 69.4 | 36.8 |
| Netted after, s | 79.1 | 114.3 | 63.2 |
| Slowest unrelated cycle, s | 0.57 | 0.63 | 0.46 |
| CPU of the ledger, the finder and the shard, s | 177, 236, 49 | 200, 258, 61 | 158, 218, 40 |

With all three changes, one run beside an `open-debts` of 24 million was released after 29.5 s and netted after **54.2 s**, and its slowest unrelated cycle took 0.47 s. The ledger, the finder and the shard
used 145, 204 and 35 s of CPU. The machine's speed varied by a quarter between runs, so this does not measure the third change alone. No run had three replicas.

What stands in the way of 50 s is the apply loop's serial work. In the profile of 3 million on four cores, a release took 0.8 us on that goroutine and 2.4 us in the four partitions, for which it waits, and
legs took three quarters of the loop. No function had over an eighth. At 10 million the last phase, of 25 s, was not sampled, so the finder may share that limit.
