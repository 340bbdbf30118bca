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
`cervane net` and the funding advice still apply the earlier rule.

**Test.** `TestCashBelowTheDustRatioTakesANewCycle`.
