# Auditing a million events a second

Figures are from a shared 32-core virtual machine with a load average of 40 to 60, unless noted.

## Problem

`sparse` at 100,000 postings/s makes about 1.3 million events and 110,000 outcomes a second. At 7.6 µs an event, the
audit alone would take 10 of the 32 cores that it measures, and ledger 1's stream, with 31% of the events, would need
three seconds for each second. The budget was 1.5 µs with transport and decoding.

Each event was decoded into about 15 objects, encoded again for the digest of a second reading, and kept by pointer in
its open leg and its cycle. Each took one of 64 locks, and four or five look-ups in Go maps that fit in no cache.

## Options

| Question | Not built | Built |
|---|---|---|
| Input | The ledger's journal, which is smaller. The audit would share the ledger's reader and would no longer check what clients see. | The public events, left encoded by the SDK |
| Decoding | A hand-written decoder, which would have to follow every change of the schema | A second set of generated decoders that reuses messages and copies no string. They have files of their own, so that pooling does not change the decoders that everything else uses. |
| Buffers | Reusing a batch's buffer: a callback that kept a string would be corrupted silently | One copy for each batch. Keeping a string then only costs memory. |
| Open legs | Pointing into the batch. One escrow that lasts two minutes would keep its whole batch, and there may be one in each. | A copy of the event in a reused buffer, and digests for the comparisons |
| Tables | Go maps, which cannot be prefetched | Linear probing with inline values. 32 events are decoded, their slots are loaded together, and then they are checked. |
| Joining a cycle's legs | A lock for each event | Up to 1,024 transitions are sorted by shard, and each shard is locked once |

## Numbers

`cervane audit` of one `sparse` history of 4,063,674 events, on 8 cores, alternately. CPU seconds, user plus system.

| Variant | Three runs | Median, µs an event |
|---|---|---|
| All changes | 10.3, 8.6, 8.6 | 2.1 |
| Without prefetching | 10.0, 10.9, 11.5 | 2.7 |
| With a lock for each event | 11.1, 11.5, 12.5 | 2.8 |
| With decoders that copy strings and allocate list elements | 10.7, 10.6, 10.8 | 2.6 |
| Without huge pages | 9.9, 10.2, 9.9 | 2.4 |

The earlier 7.6 µs is from another history; that binary cannot read today's cluster file. These runs last 3 s, so they
include the first touch of the heap (17% of a profile) and the final accounts. `BenchmarkAuditor`, without transport,
took 0.94 µs at a load average of 5. During `bench tiered` the ledger streams took 1.1 cores for about 450,000 events a
second, and the runner 2.3 cores in all. The budget is thus met for the checks, and missed with transport on a loaded
machine. The profile is flat: no function has more than 7%.

Prefetching the buffers of new open legs came later. It was not timed alone: it removed a stall of about 5% from the
profile and added 2.7% of its own.

## Wrong guesses

- *"Growing a table is a sequential copy, and cheap."* It was 21% of the set-up of 400,000 participants. The process no
  longer asked for huge pages, and probing read each fresh page before writing it, so it faulted twice.
- *"A window of a million verdicts outlasts any delay between two copies of an outcome."* With `--defer-audit`, 1.8
  million replies concluded their cycles before the shard's stream repeated them, and 40,217 copies were taken for new
  SETTLED cycles without legs. At 110,000 cycles/s, a stream that trails by 12 s would do the same in any run. A larger
  window only moves the limit, and ignoring old outcomes would hide a real one without legs. A record now stays open
  while a reply or the stream's copy is still expected.
