# `net` lost its largest-first order for restricted funds

**Found by** an independent test of d71b2cb3. A book of 12 debts cleared 69,544 minor units instead of 157,996.

**Cause.** One value was both the sort key of an edge and its threshold for releasing balances. [That change](dust-waits.md) set it
to 0 for every edge that no dust cycle had paid, so those ran in index order.

**Fix.** The earlier pass repeats until it settles nothing, and only then are all balances released. The earlier plan is therefore a
prefix of the new one in each currency.

**Cost.** At least one more pass over the edges, if any balance is restricted.

**Test.** `TestRestrictedCashTakesTheLargestCoveredCycleFirst`.
