# Coordinator throughput

## Problem

One shard saturated at about 45,000 cycles/s in `cervane bench settlement` on an idle machine. The limit was the leader's
apply goroutine, and 43% of `Apply` was reporting outcomes: encoding each `Cycle`, and two history puts of about 4 us each.
Every replica pays the same.

## Design from the start

- The driver has no timer or goroutine for a cycle. A sweep visits each cycle every 200 ms, and one function computes the
  next step from the committed phase and the known leg states. Takeover, retries and lost notices use that same function.
- Records are immutable, so the driver, snapshots and queries share them and the driver needs no state lock.
- A REVEAL and a SETTLED are one varint each in the log.

`BenchmarkLeader` runs machine and driver on one goroutine, without a disk, for cycles of four hops on four ledgers.

## Changes

| Change | Before | After |
|---|---|---|
| The submission's history value omits the legs. It holds a digest of the whole `Cycle` and its position in the event stream; a repeated submission supplies the legs itself. | about 400 B | about 130 B |
| The cycle ID index collects entries in 1,024 buckets and writes 32 at a time. A look-up scans one bucket. | 1 put a cycle | 1/32 |
| Reserve and claim commands are encoded from reused messages, and a `Cycle` straight into its batch. | 88 allocations a cycle | 63 |

The sizes are computed from the messages. The three were measured only together: 10,000 submitted cycles/s on 6 ledgers,
alternating, on a machine with a load average of 130-170. CPU time varies with that load, so the ledgers' CPU time in the
same run, which these changes do not touch, is the yardstick.

| Run | Three coordinator replicas, us a cycle | Relative to the ledgers |
|---|---|---|
| Before | 143.6 / 123.7 / 139.7 | 0.288 / 0.313 / 0.299 |
| After | 136.8 / 130.0 / 135.4 | 0.279 / 0.274 / 0.275 |

That is 8% less, where the profile had suggested 25%. A run of 10 s probably ends before most of a put's cost, its merges,
is paid.

## Costs and options not taken

- A look-up by cycle ID reads 16 bytes for every 1,024 retained cycles: 1 MB after an hour at 20,000 cycles/s.
- A conflict on a finished ID no longer names the leg that differs.
- Keeping each leg's submitted bytes would save decoding and encoding it again, about 3 us of 19 in the profile of
  `BenchmarkLeader`. It needs a hand-written parser for input that must be validated anyway. More shards scale further.
