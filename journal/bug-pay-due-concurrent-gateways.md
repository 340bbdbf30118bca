# A close left due debts unpaid although their debtor had the funds

**Found by** the control run of an independent test of [another bug](bug-close-reported-as-rejected.md).

**Symptom.** With two gateways and no fault, `day close --pay-due` paid 96,000 of 100,000 funded debts, and the final statements listed
the rest as unpaid. Of 10 such closes, 7 ended with funded debts unpaid. With the fix, none of 10 did. It was a regression from
the paged reads: release 0.3.0 read the debts and the accounts in one query.

**Cause.** Every gateway plans the payments from two reads: the open debts, and then the accounts. Payments of the other gateway between
them were missing from the debts and deducted from the balances, so the plan spent those funds twice and ended early. The ledger skipped
the paid debts, so this gateway overtook the other and logged the cut-off, after which a ledger pays nothing.

**Fix.** A gateway plans again if the ledger has omitted any payment of its plan, and not only after a skipped debtor. The limit of four
plans stays.

**Rejected.** Reading the accounts first would lose the receipts of the other gateway's payments instead.

**Limit.** The check compares counts, not amounts. It misses a plan whose only outdated debts were paid in part. The other gateway then
makes the missing payments, unless this one logs the cut-off first. No run has shown that case.

**Cost.** A close with `--pay-due` usually reads the open debts a second time, and at most four times. No replicated rule changes.

**Test.** `TestClosePaysAllFundedDebtsBesideAnotherGateway` in `internal/settlement/closing`.
