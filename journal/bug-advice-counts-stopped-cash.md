# The advice listed a deposit that cleared nothing

**Found by** an independent test of d71b2cb3. After the dust rule had stopped 96 minor units of one member, its partner was advised
to deposit 110 for an estimate of 100. Nothing cleared.

**Cause.** That commit was a **failed attempt** to [count restricted funds](bug-dust-blocks-funded-cycles.md). A dry run ended with one
round without the dust rule. The finder refuses a dust cycle whose debts those funds have all paid, which the snapshot does not record.

**Fix.** That round is reverted: an omitted option is better than a deposit without effect.

**Still open.** The advice again omits a deposit whose cycles need another member's restricted funds
(`TestKnownIssueAdviceListsADepositForACycleWithRestrictedFunds`). A fix needs `usedLengths` in the snapshot, and a search for cycles
with at least one unused debt, which `graph.Searcher` lacks. That was not tried.

**Test.** `TestAdviceListsNoDepositForACycleThatTheDustRuleHasStopped`.
