# Debts that are not due live on disk

## Problem

A ledger kept every open debt in memory, at 270 bytes in each replica and 97 in each finder, in every snapshot, and under one limit of 25 million. Invoices stay open
for about 40 days, so 10 million a day filled a ledger in 2.5 days, and at 24 million a restart took 21 s. A full ledger answered with the retryable
`OVERLOADED`, and told a debtor with tens of thousands of debts that it had "its maximum of 5".

The goals were 15 bytes of memory for such a debt, 125 million on a ledger, a restart in 10 s at 100 million, and no higher cost for an ordinary posting.

## Design

**Storage.** History has a third log-structured merge tree, of *rows* (`history/rows.go`). It shares the history's checkpoints, so snapshots, their transfer, the log
archive and backups carry it with no further code, and its writes enter the digest. Three properties set it apart from keys and used IDs:

- A query captures a *view*. A list must see each debt once, although debts move between memory and disk while its continuation runs.
- Apply may scan in order, which the release needs.
- The state machine sets each row's expiry and the horizon. A debt's rows expire at its due time, so releasing 10 million debts writes no row instead of 50 million deletions.
  The expiry is part of a row's identity. Otherwise a new version that expires first would uncover the old one, on some replicas sooner than on others.

A debt has five rows (`deferred/rows.go`): its record by due time, its ID, and an entry in the lists of the ledger, its debtor and its creditor. Only the first two have a
Bloom filter. Memory holds the filters, one fence for each 4 KiB, and 80 bytes of totals for each account, from which a position is read in constant time.

**Rules.** No rule knows of the disk. A post opens its debt in memory as before, and a command that changes a deferred debt reloads it first. The end of each entry evicts
whatever is not due. The same step takes a further 2,500 debts in each 50 ms, which is the whole migration from version 6. Version 6 is therefore also the model of the test:
both versions get the same random commands, and must give the same bytes and the same pages.

A reloaded debt has an old sequence, and the table's order was an append-only array. Such debts are in a B-tree beside it, which a list merges with the array.

**Ordinary posts** must find a deferred debt with their ID. The workers that screen used IDs also screen the rows' filters, and a ledger without deferred debts skips that.

**Limits.** 25 million debts in memory, 150 million in all, and 1 million for a debtor, who also gets at most a fifth of what is left of either. `LIMIT_REACHED` is final for
its attempt, because a delayed duplicate of a post that is not retried must not succeed later.

## Options not taken

None of these was built; the reasons are estimates or follow from the code.

| Option | Why not |
|---|---|
| Pebble | Its files would need their own checkpoint, transfer, archive and backup, and each released debt five deletions. |
| History's keys | They expire with `history_retention`, have no views, and take 3 bytes of memory for each of the five rows. |
| A used ID as the index by ID | The screen of ordinary posts would be free. But used IDs expire after 400 days, and one distant value date would keep a run of 2.9 GB. |
| One file for each value date | Deleting a date would be free, but each post would test the filters of 40 dates times their runs. |
| The record keyed by sequence | It saves the ledger's list, but a release would read the blocks of all 40 dates for the debts of one. |
| Rules that change a debt on disk in place | Every rule would exist twice. Reloading costs ten rows for each amendment or hold instead of two to five. |

## What went wrong on the way

- Eviction first followed the heap of due times, so that a limited step is equal on all replicas. That visited an entry's debts in random order on one goroutine. An entry
  that can evict all of them now skips the order and works in the four partitions: 7.0 and then 3.8 us of the applying thread for a post in `BenchmarkDeferral`, in single runs on an overloaded machine.
- A released debt's ID row stays until its whole due time is released. If the debt is postponed meanwhile, two rows have its key, so `GetRow` returns the one that expires last.
- Missed deadlines first waited until no due debt was left on disk. A late payment then hid them, so a reloaded debt is checked by itself.
- Each scan filtered and sorted the memtable again, in every step of a release. A memtable now keeps its order once scans have cost as much as one sort.

## Results

All are single runs with one ledger and one replica. `cervane bench open-debts` had no log archive. Its run of 100 million was on 12 cores of a 32-core machine beside two other
cases, and reached its time limit during the first restart. The others were on 4 cores of an overloaded machine, where times vary widely.

| Invoices; members | 8 million; 200,000 | 25 million; 1 million | 100 million; 1 million | 0.4.0 at 24 million |
|---|---|---|---|---|
| Growth of the ledger's live heap for each, bytes | 0.6 | 8.0 | 7.8 (1.2 GiB in all) | 270 |
| The same in the finder | 0 | 0 | 0 | 97 |
| Disk for each, with its event, bytes | 141 | 151 | 153 | 55 |
| Ledger's CPU for each, us | 11.7 | 17.2 | 15.7 (226,000/s) | 4.3 to 5.6 |
| CPU for a settled ordinary post before and after them, us | 9.6, 11.7 | 13.3, 11.0 | 11.7, not reached | |
| Restart after the last post; after 2 million more settled posts, s | 4.5; 8.1 | 9.3; 20.1 | Not reached | 21 |
| Finder's restart, s | 0.3 | 0.9 | Not reached | 68 |
| Close with `--pay-due`, s | 2.5 | 7.2 | Not reached | 234 |
| p99 of a look-up, a first page and a hold, ms | 1, 3, 8 | 3, 4, 7 | Not reached | |

The heap's growth is against a ledger that has just settled 2 million posts, whose buffers it frees, so the smallest run understates it. Extrapolated linearly, 125 million take 1.5 GiB and 19 GB of disk.

A forward-dated post costs about three times the CPU and the disk that it did. In a profile, flushes and merges of rows were a third of the time. `BenchmarkApply` has no deferred debt:
in three alternating pairs, a post took 2.45, 2.52 and 2.24 us before this change, and 2.27, 2.25 and 2.10 us after it.

The restart's target is not shown. The rows add only their filters, 5.5 bytes for each debt, and the second restart shows that the log's replay dominates: a snapshot is due after twice the state's size
in log, and a million accounts are a large state. [restart-time.md](restart-time.md) has the remedy, and the complete run of 100 million.

Two new Boolean fields had padded an obligation's record from 96 to 104 bytes, so a due debt took 251 bytes instead of 243, and the test's limit was raised without that cause. A heap profile's difference from release 0.4.0
showed it in one line. They are now bits of the flags, and the limit is 250 again.

`cervane bench month` has terms of up to 10 days, 3 days of history and 5 of IDs. The first run had 200,000 invoices a day and kept the closed days. The second had 30,000, and moved them to a
continuous backup; other benchmarks shared its cores from about day 20 on. Both passed the audit of their last day.

| Day | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|
| First: ledger's heap, MiB | 225 | 249 | 252 | 249 | 239 |
| Its disk, MiB | 493 | 813 | 1,026 | 1,340 | 1,483 |
| Its CPU for a post, and for its netting and close, us | 10.1, 17 | 11.0, 27 | 11.3, 26 | 11.3, 28 | 9.8, 25 |
| Second: ledger's heap, MiB | 119 | 165 | 163 | 132 | 117 |
| Its disk, MiB | 47 | 84 | 91 | 88 | 64 |
| Its CPU for a post, and for its netting and close, us | 6.6, 19 | 7.7, 29 | 7.4, 35 | 8.5, 38 | 8.1, 41 |

## Still open

- Positions by counterparty read a member's whole list for each page, and a search by ID without a party reads the ledger's list, a million entries for each page.
- After the migration, a replica reuses the freed memory, but returns it only with a restart.
