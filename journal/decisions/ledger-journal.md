# A ledger's journal

## Problem

A profile of 0.1.0 gave 366 us for a 4-hop cycle over all replicas. History keys took 55 us of it (4.8 keys for each
copy), and public events 42 us (1.8 KB for each copy). Every replica built both, whether or not anyone read them.

All figures below are from a 32-core machine at a load average of 25 to 95, and are single runs unless a range is given.

## Format

One batch of varint records for each entry, with account numbers for names. Values that consecutive records share (a
submission ID's prefix, the stagger, the acting token) are records of their own. A claim stores the secret and not the
hashlock. `BenchmarkRecords`, for each record: 67 ns to encode, 16 to skip, 60 to decode and 200 to render as an event.

| Option | Result |
|---|---|
| A claim refers to its lock's record | Not built. About 14% smaller, but a batch would no longer stand alone: every reader would read two, and retention would have to keep the earlier one. |
| Differences from the preceding record | Not built. A reader could not skip other parties' records. |
| Render on the ledger's leader | The busiest leader would render and encrypt 400,000 events a second for an audit. |
| Render on a follower | Three times the bytes cross TLS twice, and a follower that is cut off delays its readers. |
| Render in the gateway (chosen) | It needs the names. A checksum in each batch tells it when a restore has given a number to another name. |

The shared feed of participants' streams now renders only the records that have a listener; it used to decode every event.

## Indexes

A key costs about 4 us. The used-ID store already has the cursor of a closed obligation and of a client's cycle.

- A finder's submissions have no used ID, which would cost 43 bytes and 0.7 us for each leg. A range of numbers for each
  block of the stream was the first plan, but claims arrive out of order over a second or two, which is 25 MB to search.
  The index therefore has the exact cursor, at 3 bytes for a claim, and a miss is one probe of a filter. Apply needs that.
- Activity was a list for each account, in memory and in every snapshot. Now 1,024 buckets hold all accounts, at 2 bytes
  an entry. The same structure indexes closed IDs, closings by sequence, and relayed claims, which were 20% of all claims
  in one run and each had a key.
- The index of closings has 7 bits of each party. Without them, the later pages of a busy participant's list would read
  nearly every batch since its first page, again and again.
- Closed obligations are listed in closing order. An order by ID needs a key for each.

Prefetching the buckets at the end of a batch changed nothing (1,767 and 1,770 ns for a reservation), and was removed. So
were varints without branches: encoding took the same time, and decoding 84-93 ns a record instead of 53-73. Inserting
used IDs 64 at a time gave 679 ns for a put instead of 697, which is noise; it stays because it takes the lock once.
The journal is 18% of `BenchmarkApply`. In the running cluster, rendering took about 0.6 us an event, a third of a core.
Decoding a block of claims once for consecutive look-ups took 1,000 of them from 17 to 8 ms.

A client's reservation looked for its submission's used ID, at 0.6 us for each copy of a leg. Within the lease a tombstone
covers a claimed swap and a key every other end, so it no longer does.

## Reads

`BenchmarkHistory` has the busiest ledger's traffic at 120,000 postings a second, with 3 to 4 million open obligations
and batches of 290 KB. Processor time of a first page, median and greatest, in ms:

| Read | First version | Now |
|---|---|---|
| A closed obligation; a claimed swap; an obligation's payments | 0.3, 0.6; 0.4, 8.6; 0.5, 9.2 | 0.3, 0.4; 0.4, 0.5; 0.5, 1.0 |
| A statement | 20, 269 | 10, 19 |
| A participant's settled obligations | 26, 114 | 11, 19 |
| A participant's obligations; by ID alone | 321, 469; 348, 452 | 18, 32; 16, 19 |

A page's budget fell from 32 to 16 MiB of batches. The lists were slow for another reason: they read every open
obligation's record. Each entry of the posting order now has 32 bits of the parties and the ID.

`cervane bench reads --duration 40s`, at 120,000 postings and 79,000 discharges a second, had medians of 4 to 25 ms for
its seven kinds of read, and none above 191 ms. The longest look-up of an account, which reads only memory, took 148 ms.

## Size

Bytes on three replicas for each posted obligation, after 45 to 50 s on the standard cluster:

| Traffic | Legs | Ledger records | Used IDs | Indexes | Shard | Total |
|---|---|---|---|---|---|---|
| `tiered`, 60,000 postings/s | about 1.9 | 961 | 106 | 42 | 219 | 1,328 |
| Equal chains, 16,000 a second | 1.48 | 742 | 131 | 59 | 190 | 1,122 |

The target for equal chains was 700, and is missed. A leg costs about 150 bytes a replica, of which the hashlock and the
secret are 64. At 0.96 legs for an obligation, as the earlier finder had, the total would be about 850.

| Compression of one ledger's records in equal chains | Size | ns a byte |
|---|---|---|
| S2 (kept) | 0.849 | 1.2 |
| S2's better mode | 0.809 | 3.1 |
| Zstandard, fastest | 0.831 | 10.4 |
| Huffman coding alone; after S2 | 0.921; 0.803 | 1.3; 2.2 |
| Hashes in a section of their own, and S2; and Huffman coding after it | 0.835; 0.773 | 1.2; 2.4 |

S2 gives 0.70 on the busiest ledger in `tiered`, where the legs of a cycle often share a ledger. What remains is the
repetition between a lock and its claim, half a second apart: the hashlock follows from the secret, and the terms are
stored twice. [columnar-history.md](columnar-history.md) removes it.

## Writeback

A five-minute run had stalls of 1 to 2 s. Segments stayed dirty until the next snapshot, which synced hundreds of
megabytes on each replica. Beside a process that syncs 64 KiB every 5 ms, in two runs each:

| Another process | Longest sync of the first, in ms |
|---|---|
| None | 14, 60 |
| Syncs 1 GB at once | 246, 270 |
| Writes 1 GB with a writeback after each megabyte, and then syncs it | 23, 61 |
| Removes that file, on a file system mounted with `discard`; the removal itself takes 220 ms | 44, 64 |

Segments are now written back every 2 MiB, and leave the page cache 16 MiB later: on this virtual machine a page that the
guest has not used costs 3 s a gigabyte. The Raft log removed every compacted segment beyond eight while it held its write
lock, and then filled new ones with zeros. It now keeps as many as it has freed, and removes the rest outside the lock.
The gain of these changes was not measured on the cluster. In one later run of 190 s, postings did not stall in the first
90 s, but p99 was 4.7 s, for a cause that was not found. In another, on a busy machine, none of 80,216 log writes took
over 256 ms.

Blocks are compressed and appended beside the next entry, because the busiest ledger's applying goroutine is the limit on
`sparse` traffic. Its time after Apply fell from 476 to 51 ns a leg in `BenchmarkHistory`; the work is the same.

## Format 1

A batch of old events lacks the final state of the obligations that it closes, and a stream can only be appended to. The
product could have kept a record kind for rendered batches, and the old keys beside it, which is a second path for every
read. Instead the migration rewrites the stream at its cursors and times, with those states from their keys, and builds
the indexes with the product's writer. A test renders every converted batch and compares it with the original. The
conversion took 17.7 s for a million settled obligations, half of it in reading their keys.
