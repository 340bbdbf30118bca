# The advice listed a deposit that cleared nothing

**Found by** an independent test of d71b2cb3. After the dust rule had stopped 96 minor units of one member, its partner was advised
to deposit 110 for an estimate of 100. Nothing cleared.

**Cause.** That commit was a **failed attempt** to [count restricted funds](dust-blocks-funded-cycles.md). A dry run ended with one
round without the dust rule. The finder refuses a dust cycle whose debts those funds have all paid, which the snapshot does not record.

**First fix.** That round was reverted. The advice then again omitted a deposit whose cycles need another member's restricted funds.

**Fix.** The snapshot has those funds, at the low end of their rounding range, and the finder's `usedLengths`. A last round pays only the
cycles that the dust pass would start (`advice/restricted_funds.go`). `graph.Searcher` cannot ask for a cycle with an unused debt, so
after a stopped cycle the search is repeated without each of its edges in turn, for up to 100,000 arcs.

On each of 5,000 random books with dust, the advised deposit on one ledger was made, or a large one if none was listed:

| | Listed | Omitted, but cleared debt | Cleared nothing, or less than its quote | Cleared under 0.75 of its estimate |
|---|---|---|---|---|
| Before | 1,874 | 202 | 0 | 13 |
| After | 2,073 | 3 | 0 | 21 |

In those three, the member's own restricted funds sufficed, and the deposit only let them [circulate again](dust-waits.md).

**Cost.** Each trial also visits every account with restricted funds twice. No quote counts such funds, so an option can have a quote of 0.
On a `tiered` book of 163,000 debts, p99 rose from 21 to 22 ms, and the busiest firm's answer from 357 to 539 ms (one run on a busy machine).

**Tests.** `TestAdviceListsNoDepositForACycleThatTheDustRuleHasStopped`, `TestAdviceListsADepositForACycleWithRestrictedFunds`,
`TestAdviceFindsALongerCycleBesideOneThatTheDustRuleHasStopped`, `TestAdviceListsADepositExactlyIfItClearsDebtOnRandomDustBooks`.
