# Serving every member at once

## Problem

The benchmarks used a few bulk streams. Real members each hold a connection and an event stream, and post one debt at a
time. At 93efd433, 40,000 idle members on 14 ledgers took 15 GiB and 4.5 cores of gateways. For each member and ledger a
stream had two goroutines, two initial queries, a timer and a write every 5 s.

## Design

- A stream has one goroutine. A ledger's follower has another only while it catches up.
- All ledgers' progress shares one write.
- One linearizable read answers every stream that starts within 20 ms, and also says which of those members the ledger
  has as unresponsive.
- Each subscription keeps its latest 16 MiB of journal records, indexed by participant, from which streams resume.
