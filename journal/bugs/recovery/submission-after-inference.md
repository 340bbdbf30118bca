# `complete-legs --submission` paid debts twice

**Found by** an independent check of a record, with the loss of a ledger, its shard and the archive.

**Symptom.** A found cycle's inferred leg paid a pair's oldest debts, which a client's leg had named. With the client's submission, the next run opened and paid new debts in their place. The found cycle's own debt stayed open, and the close paid it.

**Cause.** The ledger replaces a closed debt of a lost leg, which is right only if nothing else has taken it.

**Fix.** If the debts that an inferred client's leg names are already paid, it pays the pair's oldest ones. Holding the found leg back was rejected: without the submission, both cycles would stay split.

**Cost.** One query for each such leg. The two legs have then exchanged their debts, and the report lists both as inferred.

**Test.** `TestSubmissionOpensNoDebtInPlaceOfThoseThatAnInferredLegHasPaid`.
