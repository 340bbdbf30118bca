# An escrow cap or the dust rule blocked funded cycles

**Found by** independent tests of the ledger's rules and of a recorded history.

**Symptom.** With an escrow cap below 1/64 of a debt, netting stopped after 16 cycles, `explain` blamed the funds, and the
advice quoted 60 times what cleared. After a little cash had circulated among large debts, a cycle that this cash covered in
full stayed open under an idle finder.

**Cause.** The dust rule judged the cash after the cap. And the searches read no amounts, so a restricted account counted as
unfunded for every cycle.

**Fix.** The rule judges the free funds. After any change, `finder/dust_search.go` searches from each restricted account for
the cycles that are not dust for it: those with a debt of at most 64 times its funds. `cervane net` had the same mistake,
and now searches through each small debt with the restricted balances that suffice for it.

**Failed attempt.** The first search labelled every hop count anew, without a pause. Planning took five times the CPU time.

**Cost.** `bench/netting -shape tiered -rate 10000 -participants 60000 -duration 40s -liquidity .1 -liquidity-range .15 -seed 5`
plans in 10.9 CPU seconds instead of 5.1, and finishes in 8.6 instead of 1.0, with the same value and latencies. A book
without restricted accounts pays nothing. A small cap now yields as many cycles as the debt needs.

**Left.** For cycles that are dust, see [dust-waits.md](dust-waits.md).

**Tests.** `TestDustRuleBlocksNoCycleThatCashCovers`, `TestDustRuleBlocksNoCycleThatADepositOfAnotherPayerFunds`,
`TestSmallEscrowCapOnlySlowsAFundedCycle`, `TestDustRuleLeavesNoCoveredCycleOnRandomBooks`, and
`TestDustRuleLeavesNoCycleThatCashCovers` for `net`.

## The search stopped after 100,000 arcs

**Found by** a review of the journal. Behind hubs with 120,000 arcs, a covered cycle of 4 hops stayed open under an idle finder.
And the advice took restricted funds for 0, so it listed no deposit for a cycle that they cover.

**Fix.** After a pass without a change, the searches that reached the limit run to their end, 100,000 arcs in each step. Each records
its failed visits with the participants that caused the failure, so it continues after a step, and does not enumerate the walks that
repeat a hub. The change to the advice was [reverted and replaced](advice-counts-stopped-cash.md).

**Cost.** The benchmark above plans the same cycles in 7.8 CPU seconds before and 8.0 after (one run each).

**Tests.** `TestDustSearchFindsACycleBeyondItsFirstScanLimit`, `TestDustSearchDoesNotEnumerateWalksThatRepeatAHub`.
