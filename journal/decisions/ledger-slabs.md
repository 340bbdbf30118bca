# A ledger's state in slabs, and legs that name a pair

## Problem

Realistic traffic needs 200,000 to 600,000 legs a second, 31% of them on one ledger, whose `Apply` has one thread. Five
minutes leave 10 million obligations open. The earlier state ([ledger-state.md](ledger-state.md)) took 6.3 us to post, lock
and claim one leg with 214,000 open obligations and no storage, made 32 allocations for it, and kept pointers in every record.
The finder had to mirror every obligation, only to name them in its legs.

The aim was 1 us for a post and 1.2 us for a leg on each replica. It was missed; the figures are at the end.

## Pair legs

A leg without allocations takes its pair's oldest eligible obligations. One leg pays at most 64, so the finder must know the
sum of the oldest 64 free parts, and the ledger must update that sum in bounded time.

| Order within a pair | Verdict |
|---|---|
| A linked list of the obligations with a free part | Appending is one write. But a refund, a released hold or a value date inserts in the middle, and 500,000 debts that fall due together would take quadratic time. |
| The same list, with a late insertion at the tail | Bounded, but no longer oldest first, and the order is then state that a snapshot must store. |
| A list of all obligations, skipping the ineligible ones | One leg can walk over any number of held debts, again and again. |
| A treap by sequence, with a pointer to the 65th | Chosen. Most pairs have one or two obligations, so it is as short as a list. Its shape affects nothing, so the priorities are seeded in each process and a snapshot needs no links. |

A second treap holds the obligations that have nothing nettable, and each account has a list of its pairs on either side.
Together they enumerate a member's debts for its position. Sums kept in each pair would have made that query faster, for 48 more
bytes in each pair and their upkeep on every leg.

## Ended swaps

[ledger-state.md](ledger-state.md) wrote a history key for every ended swap and read one for every new swap. Now a swap whose
legs were all claimed at once, the usual end, is only in the journal. Every other end keeps its key, so the rules for refusals
and refunds did not change. A tombstone in memory says when history must be asked.

The first design was a 4-byte fingerprint that only triggered the look-up. But a relay beats about a fifth of the shard's
claims, and a new shard leader repeats all of its commands at once, so tombstones must answer. An answer cannot be probable:
with 56 bits a new `Reserve` would be told CLAIMED a few times a year. A tombstone therefore has 120 bits of the hashlock and a
mask of the legs. They are grouped by the second of their first timeout, so the table in use is small and none is deleted singly.

## Timers and reveals

Nearly every swap ends 29 s before its deadline. Only deadlines within 2 s enter a heap, and the swaps are scanned when the
earliest other one is due: in a healthy cluster about twice a minute.

A relayed secret mostly arrives after its swap has ended. It carries 4 bytes of its hashlock, so the destination learns that
from one probe instead of a SHA-256. Dropping such secrets before they are logged would also save their 38 bytes, but is safe only
after a linearizable read on the destination. Relays are 0.4% of the ledgers' CPU time on `sparse`, so that was not built.

## What each change gained

`BenchmarkApply` has 400,000 accounts and 3 million open obligations, includes the journal but no storage, and evicts the
caches before each round. It reports thread CPU time. All runs were on a machine at load 40 to 60 on 32 cores, where one SHA-256
took 97 ns; variants ran at the same time.

| Change | Post | Reserve and lock | Claim |
|---|---|---|---|
| Slabs, flat commands, the journal, prefetching of what commands read | 2,213 ns | 2,111 ns | 2,203 ns |
| Also prefetch the free slots, avoid nil checks that load a line, and free ended records after each 32 commands | 1,826 | 2,045 | 1,925 |
| Failed: `PREFETCHT0` in assembly instead of plain loads | 1,840 | 2,013 | 1,900 |
| Failed: batches of 64 instead of 32; prefetching a leg's text block | within 3% | within 3% | within 3% |

| Change | Before | After |
|---|---|---|
| The two large indexes grow in 64 shards: slowest entry while 3 million debts are posted | 142 ms | 16 ms |
| Prefetching in `Restore`, 3 million obligations | 6.9 s | 3.5 s |
| Prefetching every leg of a swap, not only the first: CPU time of swap commands on a cluster with `sparse` traffic | 17.1 s | 16.7 s |

## Snapshots

With 3 million obligations a snapshot has 122 MB, stops the ledger for 0.2 ms and takes 0.7 s on its own goroutine. It lists
obligations in sequence order, so it does not depend on the slabs' layout; a raw copy of the slabs would be four times as large.

Copy-on-write is the hidden cost. Legs on uniformly random debts copy nearly every chunk: 110 to 175 ms for each capture. That
became 0.9 s when the heap had to grow, because the first touch of a page cost 3 s for each GiB on this virtual machine.
Real traffic pays recent debts: the copies took 50 ms in 20 s on the busiest ledger of `tiered`. A position of up to 1,000
obligations is summed between two entries, which is cheaper than any capture.

## Result

From profiles of all 42 replicas in `tiered` at 120,000 postings/s, with storage: 1.9 us for a post, and 10.8 us for the legs
of a cycle, or 3.4 to 4.3 us for each of its estimated 2.5 to 3.2. `Apply` takes 2.8 cores in all, and 0.3 on the busiest replica.
The gateway spends 1.0 us to decode, check and encode a post.

The profile is flat. The largest part, 15%, waits for prefetched lines: a leg touches about 45.
The journal takes 18%. The next large gain would be one record for a submission with one swap and one leg, found
by the finder's number instead of two hash indexes.
