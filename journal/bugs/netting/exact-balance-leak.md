# A member learned another's exact balance

**Found in** the project's own records, and shown by an independent test of permissions.

**Symptom.** A member posted a debt and cancelled it 0.3 s later. One cycle settled with the victim's rounded funds, and a refused
one had the exact rest as its amount.

**Cause.** Once a cycle was locked, the finder followed it with one for the exact remainder, which could still be retracted.

**Fix.** That cycle is gone. The rest follows in cycles that are rounded like any other. A member that pays every cycle until the
account is empty still learns the sum, which no netting can hide.

**Cost.** With scarce funds an account needs more cycles to be emptied. An earlier measurement of the two variants had 1.64 cycles
for each discharged debt instead of 1.35; it was not repeated.

**Test.** `TestRemainderFollowsOnlyALockedCycleAndIsRounded`, which replaces the test that demanded the exact cycle.

## Still open

No choice of amounts can hide the sum while netting leaves no fundable cycle. Let A have a balance B on ledger 1 and owe only M there, more than B. Let M owe A as much on ledger 2, with ample funds.

1. While A has one minor unit on ledger 1, A-M-A is fundable, so a complete netting goes on until A has none.
2. Ledger 1 conserves funds, and A pays only M. So M's own balance on ledger 1 rises by exactly B.
3. M reads its own balance. It needs no cycle's amount, so rounding, merging, noise and delays change nothing.

A partial intraday payment is the same case with one hop. The brief's promises do not demand step 1, so a design exists that gives it up: a secret remainder that is never netted.

| Option | Verdict |
|---|---|
| A secret share of the present balance stays unused | Hides nothing. The next cycle starts from what is left, so the sum converges to B. |
| A secret share of the highest balance stays unused | Hides B to within that share. It leaves that share of every scarce account idle, up to 3% for today's rounding, and fundable cycles open for good. [Built and reverted](#failed-attempt). |
| The member sets a `cash_reserve` | Exists, and has the same effect for that member alone. It is no default, so it is no fix. |

M learns only a balance that it has received in full, and for which it has paid as much. `TestKnownIssueAmountsOfCyclesRevealNoExactBalance` shows it.

## Failed attempt

The finder kept each account's highest balance. While an account's funds did not cover its debts, it left a pseudo-random part of up to 1/64 of that balance unused. The prototype derived the part
from the balance; a real one would need a secret that outlasts a takeover. Intraday payments were not changed.

It passed the test above, and failed 20 other tests of the finder. `TestConcurrentWorkersLeaveNoFundableCycle` found fundable cycles beside an idle finder, and
`TestDepositClearsAtLeastItsQuoteOnRandomBooks` a deposit that cleared less than its quote. `TestRetractedCyclesDoNotRevealABalance` failed too, because the rounded amounts
then depended on the exact balance. The loss of value was small: 1.3405e13 instead of 1.3414e13, in one run each of
`bench/netting -shape tiered -rate 5000 -duration 20s -liquidity 0.1 -liquidity-range 0.15`. It was reverted, because any hidden remainder breaks the promise of step 1.
