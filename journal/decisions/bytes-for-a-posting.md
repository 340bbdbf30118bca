# Fewer bytes for a posting

## Problem

All nodes together wrote over 2 KB for each posting, and [the disk](disk-bandwidth.md) sustains 400 to 500 MiB/s. That limited one machine to about
210,000 postings/s. The aim was well under half, with the same durability, archive and retention. The result is 0.52, so the aim is narrowly missed.

## Result

`cervane bench tiered --rate 210000 --duration 100s --set shard_count=2 --defer-audit`, seed 48211, on 32 cores, one run each, stopped before the audit. The
figures are the growth of `cervane_stage_written_bytes_total` on all nodes. Each row but the logs has one cause, so it is that change's gain alone.

| Bytes for a posting | 163e02be | 8464a7c5 | Change |
|---|---|---|---|
| Ledgers' logs | 571 | 301 | [Relays](#relays), [columns](#log-entries) |
| Shards' logs | 132 | 65 | Columns |
| The archive's log | 227 | 114 | Both |
| The archive's snapshots | 181 | 0 | [Deferral](#snapshots). A longer run has some. |
| Ledgers' and shards' state | 216 | 78 | Deferral |
| Used IDs | 259 | 117 | [Packing, and fewer merges](#used-ids) |
| Ledgers' records | 284 | 258 | [A longer wait for claims](#records-and-keys) |
| Shards' records | 171 | 95 | Columns |
| Shards' keys | 50 | 29 | A packed index |
| Ledgers' keys | 77 | 63 | Probably fewer flushes, because of the deferral |
| Sum | 2,166 | 1,120 | |
| The device's counter | 2,131 | 1,134 | |
| CPU of ledgers, shards and the archive, us | 77.5 | 67.5 | |

300,000 postings/s for 80 s wrote 1,091 bytes. The host withheld 3 to 6 cores on average in all three runs, and each had a p99 of over 10 s for part of
the time, so they say nothing about latency, and their CPU time is inflated. The [last change of the merges](#used-ids) came later.

**Floor.** A posting had 0.52 cycles, 1.5 legs, and 1.23 pairs of a cycle and a ledger. Each pair logs a hashlock and a secret four times, and keeps the secret three
times, and a shard keeps each hashlock three times: 483 bytes. Keys and digests of used IDs add 45. Parties, IDs and amounts take about 30 bytes in each of seven copies.
That is about 740 bytes with this protocol. A run of five minutes has 2.1 legs for a posting, which raises every figure.

The figures below are from replays of the logs of two local runs with one replica, of 1.2 and 3.5 million postings. They are for one copy. Their CPU times are
from a machine with a load average of 60 to 140, where code runs about half as fast.

## Relays

I expected terms and submission IDs to be the largest avoidable part of a ledger's log. It was the relayed secrets: 60 and 81 bytes, which no codec shrinks. The
[parallel reveal](parallel-reveal.md) had multiplied them, and nearly all arrive after the shard's own claim.

| Option | Verdict |
|---|---|
| The source omits them | It does not know what the destination has claimed. |
| The destination's leader drops those with a tombstone | Safe without a barrier, but a reveal lacks the timeout that selects the bucket, and needs a hash. |
| It drops those whose swap is not in its state | Unsafe. A follower may have applied and streamed a lock that the leader has yet to apply. |
| The same after a read barrier (chosen) | Equal to applying the dropped reveals at the barrier, where they change nothing. No rule changes. |

If the barrier takes longer than a poll's interval, the relay is logged whole.

## Log entries

A codec below the wire format parses the batches, and codes their fields in Huffman-coded columns, with a dictionary for names and one for obligations' IDs. A compact wire
format would have cost less CPU, but its senders append one item at a time, and it could not have used a table for each entry.

| | Uncompressed | S2 | Columns | Encoding, ns: S2, columns | Decoding |
|---|---|---|---|---|---|
| Commands, of which 79 bytes are hashes | 230 | 122 | 95 | 302, 510 | 142, 455 |
| Posts | 37 | 24 | 10 | 99, 180 | 43, 152 |
| A shard's submissions and updates | 73 | 41 | 18 | 154, 397 | 68, 272 |

So it saves 255 bytes in all copies, for about 2 us. A first design let a field fail to parse and then reverted the item, which needed both directions to agree on
the state after a failure. Instead every primitive codes any bytes, so a layout that does not match only costs space. One function serves both directions, and a checksum
covers the decoded data.

## Snapshots

A group's history is about as large as its log, so the archive's doubling intervals wrote it twice, only to shorten a rebuild.

| Option | Verdict |
|---|---|
| Incremental snapshots for the archive | Not built. They write the history once, about 160 bytes, nearly what the doubling had cost by 100 s. |
| Defer while the disk is congested | Not built. The device accepts bursts, so congestion shows only once the logs already wait. |
| Longer intervals at any load | Lengthens every restart, also after an import has ended. |
| Longer intervals while the log grows fast (chosen) | Four times for a replica, but at most 30 s of replay; eight times for the archive. Both catch up when the load falls. |

The cost is time: under such a load a restart replays up to 30 s, and a rebuild up to eight times as much log as before. The thresholds are 1 MiB/s for a group and 4 MiB/s
for the archive, about four and ten times the required peak.

## Used IDs

Each block stores a base and a width for each field. The key's leading bytes, the verdict and the detail vanish, and a cursor takes 2 bytes.

| `BenchmarkUsedIDs`, 12 million, one run each | Before | Packed, a memtable of four times the size, merges at eight times |
|---|---|---|
| Disk, bytes | 42.7 | 29.0 |
| Put, ns | 905 | 739 |
| Prefetched miss, ns; it probes more runs | 98 | 215 |

I expected 1.8 writes of an ID, and the cluster showed about 2.2. A merge was due at a multiple of its *first* run, so the short run of each snapshot caused a merge of the full one
after it. It is now due at a multiple of the largest. In a simulation of the policy, with a snapshot after every full memtable, 3, 8 and 28 million IDs fell from 2.8, 2.8 and 3.7 writes
to 1.0, 1.6 and 1.9. 400 million take 2.9 to 5.5 writes and leave 16 to 28 runs, against 4.6 to 6.3 and 11 to 14 at first.

A separate index of key prefixes over runs that are never merged would write about 53 bytes for an ID, no less than two packed copies. Memory and disk level off at one to two
periods of `id_retention`; `TestExpiredIDsLeaveMemoryAndDisk` runs ten.

## Records and keys

A ledger's 96 bytes are 41 of secrets, 30 of locks, 11 of claims and 10 of posts, and no column has over 5. Under load, claims missed the 600 ms for which their lock's
block waited. With 2 s and 96 MiB, ledger 1 of the overloaded run fell from 27.7 to 22.5 bytes.

A shard's outcomes repeat the allocations that the ledgers store. Without them, every look-up and stream of outcomes would need each ledger of the cycle, so they stay, and use
the log's codec: 32 bytes instead of 57, for 0.6 us. Its index stores cursors as differences: 9.0 bytes instead of 11.8, and fewer flushes.

## Not built

At 300,000 postings/s, ledgers and shards spent 10.5% of their CPU on encoding journals, 3.0% on outcomes, 2.2% and 4.6% on encoding and decoding entries, 1.7% on snapshots and 1.6% on the log.

| Option | Gain | Why not |
|---|---|---|
| The leader encodes history, and followers verify its blocks | None | [Decoding costs as much as encoding](columnar-history.md#reads). |
| Followers compare only a checksum of the leader's input | At most 9% of that CPU | Nobody would check the output, so one machine's memory fault would damage all three copies. It also doubles the traffic between sites. |
| Secrets with 128 random bits | 140 bytes | It weakens the hashlock, which is not storage's to trade. |
| One key for the secrets of cycles that are revealed together | Up to 280 bytes | A new protocol: the key must stay secret if one of them aborts. |
