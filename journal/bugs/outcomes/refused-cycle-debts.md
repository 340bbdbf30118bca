# A refused found cycle named no debt for legs that had been in escrow

**Found by** an independent test of the console.

**Symptom.** `GetCycle` had `REFUNDED` legs with neither `allocations` nor `candidate_debts`.

**Cause.** The shard logs allocations only with a reveal, and the look-up took only the legs' states from the ledgers.

**Fix.** The look-up also copies the allocations of the same attempt from the ledgers' answers. `cycle get` and the console
show `unknown` for a leg without any.

**Cost.** None: it adds no query and no replicated data.

**Test.** `TestEscrowedLegIsNotShownAsUnreserved`.
