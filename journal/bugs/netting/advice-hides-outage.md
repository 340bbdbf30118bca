# Funding advice hid a ledger's outage

**Found by** an independent test of the command line: with a ledger down, `advice` said that no deposit was found.

**Cause.** The finder copies only the debts of usable ledgers, and its answer could not say which it had left out.

**Fix.** `FundingAdvice.unreachable_ledgers` names them, and `cervane advice` says that it is incomplete.

**Cost.** One more field.

**Test.** `TestAdviceNamesAnUnreachableLedger`.
