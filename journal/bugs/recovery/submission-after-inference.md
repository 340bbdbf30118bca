# `complete-legs --submission` paid debts twice

**Found by** an independent check of a record, with the loss of a ledger, its shard and the archive.

**Symptom.** A found cycle's inferred leg paid a pair's oldest debts, which a client's leg had named. With the client's submission, the next run opened and paid new debts in their place. The found cycle's own debt stayed open, and the close paid it.

**Cause.** The ledger replaces a closed debt of a lost leg, which is right only if nothing else has taken it.

**Fix.** The ledger records each pair of which an inferred leg is completed. If a later leg of that pair names debts that are already paid, it pays the pair's oldest ones.
A first version decided that in the command, for any paid debt. An independent test showed that it then paid another debt after a lost raise. Holding the found leg back was rejected: without the submission, both cycles would stay split.

**Cost.** One look-up for each completed leg. The two legs have then exchanged their debts, and the report lists only the first as inferred.

**A lost raise.** A later test showed that an inferred leg closed a debt without the record that lets its repeated raise open a remainder, so the raise was lost. Those debts now get that record too, at one used ID each.

**Tests.** `TestRaiseIsRepeatedAfterAnInferredLegHasClosedItsDebt`, `TestSubmissionOpensNoDebtInPlaceOfThoseThatAnInferredLegHasPaid`.
