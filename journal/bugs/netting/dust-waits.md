# Fundable cycles waited for good under the dust rule

**Found by** long benchmark runs with scarce funds, and a review of the promise that no fundable cycle remains.

**Cause.** The rule is meant to stop cash that circulates, but it restricted the account. Its funds then served no dust cycle at
all, also not a new one that would have taken them out of the loop.

**Fix.** Restricted funds serve one more cycle of each debt for each bit length that they have (`finder/dust_search.go`). A
rounded payment's remainder is shorter, so it follows; the same cash that comes back does not. The funds are rounded as before.

**Cost.** With `bench/netting -shape tiered -rate 4000 -participants 20000 -duration 20s -liquidity .1`, 0.4% to 0.6% more
cycles. The finder was idle after 9.6 s instead of 22.8 s with `-liquidity-range 0`, and after 11.0 s instead of 4.1 s with
`-liquidity-range .15 -seed 5`.

**Failed attempt.** With every dust cycle allowed while no posting waits, the first of those runs was idle after 1,483 s, and
discharged no more obligations. No bound exists: a leg locks at most its payer's cash, so cash C that circulates through
debts of D needs D/C cycles in sequence, up to 10^18.

Such cash then stopped until its account received a transfer or posted a debt. "Circulating cash" below ends that.

**Test.** `TestCashBelowTheDustRatioTakesANewCycle`.

## The same mistake in `cervane net`

**Fix.** Its search through a debt that no dust cycle has paid uses every restricted balance. `net` rounds no funds, so it has no
remainders that need bit lengths.

**Cost.** Two random books of 50,000 debts up to 10^9, among 5,000 firms with balances below 20,000, take 8.0 s instead of 5.4 s and
3.8 s instead of 1.9 s (one run each, on a busy machine).

**Failed attempts.** Four versions had the finder's bit lengths. Enumerating the cycles of used debts did not end within 8 s on 600
debts among 30 firms, which took 7 ms before. The three that searched through each unused debt took over 20 s on both books above.

**Tests.** `TestCashBelowTheDustRatioTakesANewCycle` and `TestDustRuleLeavesNoFundableCycleOfAnUnpaidDebt`, in `offline`.

## Circulating cash

**Problem.** 96 minor units that could clear four debts of 9,600 in 200 cycles stopped after 17 rounds, without any fault.

| Option | Verdict |
|---|---|
| A larger `DustRatio` | Moves the limit, and lengthens the tail of every scarce day in proportion. Not built. |
| One swap that visits the participant twice, and so needs no cash | Right for this example, but not for loops of over 8 hops. Ledgers, agents and the reservation order assume one leg for each payer. Not built. |
| Circulate all the time, and still report the finder as idle | A replay reads the final state after the idle state, and would race with these cycles. Not built. |
| Renew the allowance of 16 cycles each minute | Chosen. |

**Fix.** `finder/dust_renewal.go` renews at most 64 accounts a minute, those that need the fewest rounds first. Without postings it waits
for a minute without cycles, so an idle finder stays idle for that long. The example clears within 10 minutes, and debts of 96,000 within 2 hours.
Funds below 1/16,384 of their debts get no renewal: a cent that circulates through debts of millions would add 23,000 statement entries a day for years.

**Cost.** `bench/netting -shape tiered -rate 1000 -participants 5000 -duration 300s -liquidity .1`, one run each: 272,419 cycles and 186,467 discharged
obligations before, 272,304 and 186,397 after; idle after 6.4 s and 5.4 s. Busy accounts post often, which renews them anyway.

**Tests.** `TestCirculatingCashClearsItsDebts` and `TestCashThatCannotClearItsDebtsStopsCirculating`.

## Still open

`TestKnownIssueCycleThatLittleCashFundsIsNetted` has 96 minor units among debts of 10^9. Clearing them takes 2 x 10^7 cycles in sequence, which is 120 days at 0.5 s each, even without any limit on their pace.

| Option | Verdict |
|---|---|
| Renew such accounts too, at intervals that double up to a day | Not built. It would pass that test and clear nothing: 16 cycles a day need 3,400 years. |
| Lend the missing cash for one swap | Not built. It needs a lender that bears the risk of a deviating payer, which the brief does not have. [Funding advice](../../../docs/guides/funding-advice.md) names the deposit instead. |

The limit of 200 million steps ends one pass of a sweep, or one search of the dust pass. Without it, a graph that is built to defeat the search would stop all netting for as long as the pass runs, because a pass
cannot be resumed. That was not changed.
