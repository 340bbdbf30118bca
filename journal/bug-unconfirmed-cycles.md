# The unconfirmed cycles lacked a refunded one, and included every old refusal

**Found by** a reading of the code, and shown by an independent test with a ledger down.

**Symptom.** The list of unconfirmed cycles omitted a `REFUNDED` cycle whose escrow was held on that ledger. `GetCycle` named
the ledger in `unconfirmed_ledgers` for any refusal, however old.

**Cause.** A shard retired a revealed cycle at its outcome. A look-up named every ledger of the cycle that did not answer.

**Fix.** From version 4 on, a refunded cycle stays in the shard until each ledger that may hold its escrow is available. A look-up
that would name a ledger asks the shard whether it has retired the cycle. Without the shard, it still names the ledger.

**Cost.** One more decision for each refunded cycle, and a scan of the cycles in flight for such a look-up.

**Tests.** `TestRefundedCycleIsUnconfirmedUntilItsLedgerReturns` and `TestOldRefusalHasNoUnconfirmedLedger` in
`internal/settlement/outcome`.
