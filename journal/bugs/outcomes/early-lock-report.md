# A cycle was REFUNDED, and then REFUSED

**Found by** the simulation.

**Symptom.** With the shard down, a gateway reported `REFUNDED`. Once it had lost one of the cycle's two ledgers, it reported `REFUSED`.
No money was affected.

**Cause.** One ledger's clock was ahead. It passed the first timeout and sent its lock report before the other ledger had the cycle's
delayed reservation. That one dropped the report of an unknown swap, and then locked its leg in time by its own clock. Its watermark
said that it had every report, so alone it proved that a leg had not been locked.

**Fix.** From version 5 on, a ledger refuses a new leg of a guarded cycle once another ledger of it has a watermark at or past the
first timeout. The cycle is then `REFUSED` on every view. It could not have settled, since a shard decides by the latest clock.

**Cost.** One comparison for each ledger of a reserved leg's cycle.

**Test.** `TestReservationAfterALockReportGivesOneOutcome` in `internal/settlement/outcome`.
