# One operator paid a debt above the threshold through a setting

**Found by** an independent test of the money rules.

**Symptom.** An operator whose payment of 1,000,000.00 awaited an approval turned the debtor's intraday payments on, and the ledger paid the debt.

**Cause.** The approvals covered only the commands that name an amount.

**Fix.** `describeIndirectWrite` also covers the commands after which the ledger or a member can move or write off an amount: intraday payments, a lower cash reserve, the release of a hold, and a wider consent.

**Cost** (from the code, not measured). These commands can now need a second operator.

**Test.** `TestEachGuardAppliesAsItsCellSays`, `TestLowerCashReserveAwaitsAnApproval`.
