# A waiting trade took the deposit that `due_deposits` advised

**Found by** an independent test of other testers' leads. The close then reported the debt as unpaid.

**Cause.** The advice counted only debts, and a trade settles as soon as it is funded.

**Fix.** The deposit includes the unpaid part of each matched, due trade on that ledger, whichever ledger keeps it. `DueDeposit.trades` shows that part.

**Cost.** Each request for advice scans the open trades of every ledger.

**Tests.** `TestDueDepositCoversAWaitingTrade`.
