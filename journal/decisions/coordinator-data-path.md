# The shard's data path

## Problem

One shard saturated at about 55,000 cycles/s, and realistic traffic needs 110,000. `BenchmarkLeader` (machine and driver, 4
hops, no disk) took 17 us and 63 allocations a cycle. On top of that, each replica wrote a history key and a 400-byte `Cycle`
for each outcome, and the gateway kept some 25 objects for each waiting submission.

All figures are from a shared machine at a load average of 10 to 100, where CPU time is up to 1.7 times that of a quiet one.

## Design

- Submissions, commands, results, notices and outcomes are flat batches (`settlement/wire`). Items are sequential varints and
  length-prefixed strings, which alias the batch. Fixed-width items would skip the decoding, but add about half to every log.
- A record is one struct in a copy-on-write slab, and refers to its encoded legs. The driver keeps its progress in a table with
  the same slots, so it needs no look-up by sequence.
- An outcome is appended to the entry's record. Gateways render `Cycle` messages when a client reads them.
- One index of 8-byte entries leads from a cycle ID, a finder's ID, a payer or a status to records. It costs one history value
  for 128 entries. A client's ID needs no entry, because its used-ID record has the cursor and the offset.
- A finder's batch is deduplicated as a whole, by one history key.

| Considered | Why not |
|---|---|
| A ring indexed by sequence | One cycle that awaits a dead ledger keeps it from advancing: 1.6 GB an hour for a ring of bare indexes. |
| Records without any pointer | Queries and the driver would have to copy the legs under the state lock. Collection is 6% of the leader's CPU. |
| Offsets in index entries | Half as much index again, and no merging of a busy payer's entries. A record is read whole anyway. |
| A stored copy of each client's outcome, for repetitions | That is the history key again. The leader reads the record instead, at most 8 MiB for one entry; beyond that, the gateway asks with a query. |

## Changes

`BenchmarkLeader` now keeps 70,000 cycles in flight, as commit delays do, so each step misses the cache. The earlier form kept
3,000, which flatters its 17 us.

| Change | Machine, us | Driver, us |
|---|---|---|
| Flat records and batches, with no allocation for a cycle | 3.0 | 4.3 |
| Prefetching 32 cycles at a time | 2.2 | 4.0 |
| Counting cycles by ledger only while a watcher lags, and a bounds-checked fast path for decoding a leg | 2.13, 2.20, 2.05 from 2.17, 2.41, 2.07 | 3.8, 4.0, 3.7 from 3.9, 4.4, 3.7 |
| Decoding the legs once for each attempt, not for each Reserve | | 4.7, 4.5, 4.4 from 4.6, 4.7, 4.7 |

The first two rows are single runs, and the others alternate. The fast path was within the noise, and was removed. The last row
is there for long cycles: decoding was a quarter of the driver's profile at 6.5 hops.

Wrong guess: 1.5 us for the machine and 2.5 us for the driver. What remains has no peak: about 15 cache misses for a cycle in
the driver, two SHA-256 hashes, and copies.

| Gateway, in `bench settlement`, one run each | us a cycle |
|---|---|
| Flat batches to the shard, but a decoded message for each waiting submission | 14 |
| Waiters that hold the encoding, results in blocks, and submissions decoded into pooled messages | 9.7 |
| One reused message instead of the pool, whose objects were cold when they were validated | 6.8 |

## In a cluster

One run each, with three replicas.

| Case | Result |
|---|---|
| `bench settlement`, 120,000 in flight, 32 cores | 109,000 cycles/s on one shard. The driver was busy 53% of the time and `Apply` 40%; the ledgers used 8 to 10 cores. |
| The same, 160,000 in flight, at a load average of 25 | 141,700 cycles/s; the shard's leader used 1.7 cores. |
| `bench failover` at 120,000 postings/s | From submission to SETTLED, the longest cycle took 1,537 ms. |
| 100,000 submitted cycles/s with commit delays, the shard's leader killed | The longest latency was 1,854 ms, against a p99 of 850 ms without the fault. |
| `bench settlement` on 8 cores | 48,000 cycles/s and 153 us a cycle: ledgers 103, shard 25, gateway 7, load generator 18. |

`max_in_flight_cycles` rose from 100,000 to 250,000, because the finder uses three quarters of it and a cycle is in flight
for 0.65 s. A ledger's limit of unanswered commands rose from 16,384 to 65,536 for the same reason.
