# Deposits that no member could get, and one that a member should

**Found by** an independent test of the vault and imports, and a review of the design.

**Symptom.** Before the first incarnation, a misspelt name was credited. While shard 1 was down, one stopped every later event. Returns used up the limit of addresses. By reading, an added ledger that awaited its controls returned a member's deposit.

**Cause.** The ledger could not tell a new vault from a lost one before it had read that far. The gateway failed a report for one name. One table counted every address. A retryable refusal was taken as final.

**Fix.** Attestors hold their first report until it has an incarnation's start, and the ledger returns unknown names if that start is its own. Without the registry, a name is unknown if every ledger answers that it has no note or account of it. Holding such deposits in the ledger was rejected: it needs new state, a new command and a new rule in both audits, while a wrong guess here only returns the tokens. Returns' addresses are counted apart. A ledger that awaits its controls refuses the report until it has them.

**Cost** (from the code, not measured). While shard 1 is down, a member of which no ledger has an account or a note gets its deposit back.

**Test.** `TestMisspeltDepositThatPrecedesTheIncarnationIsReturned`, `TestMisspeltDepositDelaysNoOtherWhileTheRegistryIsDown`, `TestAddressOfAReturnedDepositIsNotCountedAsAWithdrawals`, `TestAddedLedgerAppliesNoDepositBeforeItsControls`.
