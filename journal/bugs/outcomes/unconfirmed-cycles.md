# The unconfirmed cycles lacked a refunded one, and included every old refusal

**Found by** a reading of the code, and shown by an independent test with a ledger down.

**Symptom.** The list of unconfirmed cycles omitted a `REFUNDED` cycle whose escrow was held on that ledger. `GetCycle` named
the ledger in `unconfirmed_ledgers` for any refusal, however old.

**Cause.** A shard retired a revealed cycle at its outcome. A look-up named every ledger of the cycle that did not answer.

**Fix.** From version 4 on, a refunded cycle stays in the shard until each ledger that may hold its escrow has answered a
cancellation. A look-up that would name a ledger asks the shard whether it has retired the cycle. Without the shard, it still
names the ledger.

**Failed attempt.** The first fix retired the cycle as soon as the ledger was available, as was done for an aborted cycle past its
release bound. An independent test showed that a ledger which cannot hear the others then keeps the escrow. Both now wait for the
cancellation; `returning_ledger_test.go` in `internal/settlement/coordinator` covers that.

**Cost.** One more decision for each refunded cycle, a cancellation for its open legs, and a scan of the cycles in flight for such a look-up.

**Tests.** `TestRefundedCycleIsUnconfirmedUntilItsLedgerReturns` and `TestOldRefusalHasNoUnconfirmedLedger` in
`internal/settlement/outcome`.
