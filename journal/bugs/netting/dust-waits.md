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

**Left.** Such cash stops until its account receives a transfer or posts a debt (`TestKnownIssueCirculatingCashClearsItsDebts`).

**Test.** `TestCashBelowTheDustRatioTakesANewCycle`.

## The same mistake in `cervane net`

**Fix.** Its search through a debt that no dust cycle has paid uses every restricted balance. `net` rounds no funds, so it has no
remainders that need bit lengths.

**Cost.** Two random books of 50,000 debts up to 10^9, among 5,000 firms with balances below 20,000, take 8.0 s instead of 5.4 s and
3.8 s instead of 1.9 s (one run each, on a busy machine).

**Failed attempts.** Four versions had the finder's bit lengths. Enumerating the cycles of used debts did not end within 8 s on 600
debts among 30 firms, which took 7 ms before. The three that searched through each unused debt took over 20 s on both books above.

**Tests.** `TestCashBelowTheDustRatioTakesANewCycle` and `TestDustRuleLeavesNoFundableCycleOfAnUnpaidDebt`, in `offline`.
