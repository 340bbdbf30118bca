# Outcomes of submissions with random IDs missed their bound

**Found by** an independent test of 180,000 cycles with UUIDs as IDs.

**Symptom.** With the shard down, 162,211 settled cycles were answered `IN_DOUBT`, late. Without any fault, repetitions that
were sorted by ID took 180 s.

**Cause.** The gateway asked for 1,000 IDs at a time, in ID order. A ledger scanned a batch for each ID, and a shard decoded a
record for each. A ledger's query then missed its timeout of 1 s, and all of its work was discarded.

**Fix.**

- A query sorts its IDs by record, and makes one pass over each. So does a look-up of obligations by key.
- With more than 64 waiters, the gateway first asks only for each ID's cursor, which reads no record. It then forms queries
  in that order, of at most 64 records each, so that all of them together read each record about once.
- These queries have 5 s. A ledger that fails one is left out for the rest of the round.

**Cost.** One more query for each 1,000 waiters that the shard's stream does not answer.

**Test.** `TestQueriesForManyWaitersShareFewRecords` in `internal/settlement/outcome`.
