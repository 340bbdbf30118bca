# A close left due debts unpaid although their debtor had the funds

**Found by** the control run of an independent test of [another bug](close-reported-as-rejected.md).

**Symptom.** With two gateways and no fault, `day close --pay-due` paid 96,000 of 100,000 funded debts, and the final statements listed
the rest as unpaid. Of 10 such closes, 7 ended with funded debts unpaid. With the fix, none of 10 did. It was a regression from
the paged reads: release 0.3.0 read the debts and the accounts in one query.

**Cause.** Every gateway plans the payments from two reads: the open debts, and then the accounts. Payments of the other gateway between
them were missing from the debts and deducted from the balances, so the plan spent those funds twice and ended early. The ledger skipped
the paid debts, so this gateway overtook the other and logged the cut-off, after which a ledger pays nothing.

A partial payment between the reads, also by the debtor itself, had the same effect. So had a payment between two pages of the accounts,
of which the plan saw only the debit.

**Fix.** A gateway plans again until a plan is empty and its account pages have one cursor. No debtor of a due debt has free funds at
that cursor. The [limit of four plans](pay-due-pass-limit.md) stays, so that continuous traffic cannot prevent the cut-off.

**Failed attempt.** Planning again only if the ledger's count of payments is below the plan's missed the partial payment and the pages.
An independent test of the close showed the former by killing the other gateway: a debtor closed with 1,000 in funds and 1,000 unpaid.

**Rejected.** Reading the accounts first would lose the receipts of the other gateway's payments instead.

**Cost.** A close that pays anything reads the remaining open debts and the accounts a second time, and under traffic up to four times.
Cash that circulates gets 64 passes instead of 16. No replicated rule changes.

**Tests.** `concurrent_payments_test.go` in `internal/settlement/closing`.
