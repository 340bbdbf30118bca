# An explanation denied a cycle during an outage

**Found by** an independent test of explanations, on real processes.

**Symptom.** `explain` said `NO_CYCLE` if the finder had restarted while a ledger of the cycle was down.

**Cause.** `Explain` took the view for complete. It also lacks the newer debts of a ledger that only the finder cannot reach.

**Fix.** If the view has no cycle of at most 8 hops, and a ledger of the currency is not loaded or not heard, the cause is
`LEDGER_UNAVAILABLE` with that ledger. Its message says that it is unknown whether a cycle exists.

**Cost.** During an outage, no debt of that currency gets `NO_CYCLE`, `TOO_MANY_HOPS`, `CHAIN_ON_HOLD` or `CHAIN_NOT_DUE`.

**Tests.** `TestExplanationNamesTheLedgerThatARestartedFinderLacks`, `TestExplainDeniesNoCycleWhileALedgerIsNotLoaded`,
`TestExplainDeniesACycleOnlyIfItHearsEveryLedgerOfTheCurrency`.
