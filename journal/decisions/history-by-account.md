# History by account

## Problem

The activity index names whole batches, and a batch lies in a columnar block that is decoded as a whole, with the locks of
the blocks that it refers to. One event of one member therefore cost its ledger's leader about 1 ms. A day on which 1 million
members read 77 events each would take over 20 core-hours. The aim was 20 us, with no rise in the cost of a posting, and with
files that release 0.4.0 can still open.

Figures are single runs on four cores of a busy machine, unless they are under [Results](#results).

## Options

**Small blocks with a finer index.** I cut 60 MB of ledger 1's batches under `tiered` into parts, encoded each as a block, and
decoded random blocks with their locks.

| Block | Columnar: share of the batches | Encoding, ns a byte | One random read | S2: share |
|---|---|---|---|---|
| 1 KiB | 0.87 | 12.2 | 40 us | 0.83 |
| 4 KiB | 0.69 | 7.8 | 35 us | 0.79 |
| 16 KiB | 0.52 | 8.5 | 124 us | 0.77 |
| 64 KiB | 0.33 | 6.4 | 553 us | 0.75 |
| A batch of 400 KB (today) | 0.31 | 5.4 | 2,704 us | 0.74 |

No columnar size reaches 20 us: each block has its own Huffman tables, and a claim reaches back only 255 blocks. Blocks of 4 KiB with
S2 could, on a warm page cache, but take 2.5 times the disk, whose bandwidth already limits the posting rate. Each event would still be
one random read of the device, and the index would need an entry for each account and block.

**A second copy by account, written with the history.** A record has two parties, and sorting separates a lock from its claim and a
cycle's legs from each other, which is where the compression came from. `BenchmarkMemberReplay` measured 850 bytes and 6.9 to 7.7 us for each
posting, of which a third is the decoding that a writer would not need. All other history takes about 700 bytes on three replicas. Even on one replica that
is too much for a cluster whose members only follow live streams.

**The same copy, built when it is read (chosen).** A segment is divided into spans of 8 MiB. Each read of a whole batch for one account is
charged to its span. At twice the span's size, about the cost of the build, one background goroutine decodes the span, sorts its records by
account with a counting sort, and writes them in S2 blocks of 4 KiB. An account's *extract* of a batch is itself a valid batch, so replays,
statements, lists and payments read either with the same code.

- The first readers of a span still pay a millisecond an event, and then the build. **A few readers never reach the aim;** many do.
- The files are a cache. They are never synced and no manifest lists them, so every release removes them at its start. There is no new stored
  format, no version gate, and nothing to transfer. A bad checksum drops the span, and does not quarantine the replica.
- They are large: 1.9 GB for 205 MB of segments after 3 million invoices. They are therefore limited to an eighth of the free space, which
  shrinks as anything else grows, and are dropped after an hour without a read.
- A span with an expired batch is not used, so expiry is decided by the old code alone.
- The newest span is built again whole when its new blocks have been charged enough. Spans are not merged, so an account with events in
  many spans costs one read for each.

## What each step gained

| 3 million invoices among 300,000 members, one replica | Ledger's CPU for each event |
|---|---|
| The first 200 members, with the builds, at a threshold of once the span's size | 1,584 us |
| The same members again, with the last builds | 91 us |
| 2,000 and 20,000 members | 11.4 and 10.7 us |

The builds took about as long as the 7,200 reads before them, which had read each block twice. That set the threshold.

In the profile of the last row, reading extracts took 14%, rendering 18%, the activity index of the uncached end 22%, and the time index 12%.
Both indexes inspected every key of the memtable, 13% in all, so a slot now has the key's first four bytes in what was padding. Rendered events go
into the answer as bytes; they used to be decoded into messages and encoded again. Those two changes were not measured by themselves.

Wrong guesses:

- I charged consecutive reads of one block once, because a decoded block is cached. Every member's first event was in one batch of
  400,000 deposits, so that span never became due, and a cached replay cost 493 us an event. Only consecutive reads of one account are
  now charged once, and the same benchmark gives 5.4 us.
- I expected the copy to take six times the segments. It takes nine.
- I looked for a saving in the write path to go with this. Its profile is flat, with no function of the history above 1%, and nothing was changed.

## Reads on a follower

The follower asks its leader for a read barrier and the position applied after it, waits until it has applied as much, and runs the query.
A later read on the leader cannot see less: the barrier already includes whatever a follower may have applied, for the sake of streams.

- Every client chooses the follower after the leader. Spreading the reads would build and store each span twice.
- The follower sends an empty chunk every 250 ms. After a second of silence, or 750 ms of lag, the client asks the leader, and avoids that follower
  for 10 s. A replica of release 0.4.0 refuses the call, which has the same effect.
- The first version took 160 ms for a list on an idle ledger with a commit delay of 200 ms. A follower has no timer for due entries, and applies them
  at its leader's next message. The leader's position now ends the delay of the entries up to it, and the list takes 4.5 ms.
- My first test of freshness passed without the wait: the query queued for the state lock behind the one entry that it needed. It now leaves the follower
  several entries behind.

On three replicas, 1,500 members replayed 197,850 events while the follower was paused, its cache files were overwritten with random bytes, it was
killed, and the leader was killed. Each pass had that many events and no failure, and three statements after each were unchanged. A pass took 3.2 s
without a fault, and 3.3 to 7.6 s with one.

## One very large entry

A statement's page built a message for every event of its account in a batch, at 5 us each, and then skipped those of the earlier pages. Twelve million
events in one entry outlasted the read's minute. It now skips records without decoding them. The last 20,000 of 13 million transfers in one batch of 549 MB took 4.9 s
from disk, mostly to decode the block. Such a batch is too large for extracts, so each page pays that again unless the block is still in memory. The
whole statement was not run.

## Results

Three alternating runs of each version on a quiet machine with 32 cores: 4cafe979, and that commit with the cache and the reads on a follower. One ledger of three
replicas held 1.5 million netted invoices among 150,000 members. Members replayed from genesis through the SDK, 16 at a time, in three consecutive passes, each of which
includes the members of the one before. CPU is that of all three replicas, with their idle work.

| | Before | After |
|---|---|---|
| 200 members, us for each event | 2,240 to 2,470 | 1,960 to 2,180, with the builds |
| 600 members | 2,110 to 2,370 | 12.3 to 16.2 |
| 1,000 members | 2,180 to 2,200, stopped after 25 s | 5.8 to 8.8, in 1.5 s |
| The leader's part of that | 2,140 to 2,170 | 1.2 to 1.4 |
| `cervane statement` afterwards, 8 lines | 0.04 s | 0.04 s |
| 2,200 lines | 5.6 to 6.3 s | 0.14 to 0.16 s |
| 54,000 lines | stopped after 15 s | 2.4 to 2.5 s |
| `tiered --rate 80000 --duration 20s`, us for each posting | 92.8, 95.0, 97.9 | 90.4, 91.8, 92.9 |

The write path did not change, so I take the last row as no rise, and not as a gain.

With 4 million invoices due at once, on one replica and four busy cores, the first 200 members cost 1,430 us an event, the next 2,000 cost 110, and then 20,000
cost 10.6. All three passes together cost 38 us an event. The gateway took 12.7 us for each event of the last.

## Before the first read

No layout that the write path can afford makes a first read cheap. But the copy costs only 7 us and 850 bytes for a posting, which a cluster at the required peak has to spare.
The follower that clients read from therefore builds the extracts of new history every 10 s, in sixteenths of a span, and keeps them for a day. It skips history that is stored
faster than 128 KB/s, about 1,300 postings/s on one ledger, and uses at most half of the cache's space. Three million postings a day then take about 2.5 GB.

`cervane bench history --rate 1000 --duration 150s --participants 4000`, side by side on four busy cores, one run each: the first 200 readers cost the ledger 105 us an event before,
and 11.9 us with it. Later readers cost 5 to 6 us in both. History that is older than a day, was written under heavy load, or precedes a restart or a change of leader is as cold as before.
