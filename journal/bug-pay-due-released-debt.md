# `--pay-due` paid a newer debt before an older one that had been released

**Found by** an independent test of the close of day, as a lead.

**Symptom.** A member had a held debt, 60,000 small ones and a newest one. It released the hold after 4,000 payments of the close. The close then
spent its last funds on the newest debt and left the oldest unpaid, in 3 of 3 runs. A reservation that ended, or a creditor's resumption, had the same effect.

**Cause.** The ledger [checks one older debt](bug-pay-due-order.md) for each payment: the previous one in the plan. A plan lacked the debts
that were blocked when it read them, and counted a partly reserved debt as paid.

**Fix.** A plan keeps the blocked debts. Each command lists them before their debtor's first newer debt, as payments and as preceding IDs.
The ledger pays one that is free by then, and ignores the others. Only checking them would skip the debtor in the last plan, with its funds unspent.

**Cost.** A command has up to 2,000 more entries, and the gateway also holds the held due debts. No replicated rule changes.

**Tests.** `released_debt_test.go` in `internal/settlement/closing`.

## Still open

A command does not list an older debt that is blocked only after the read and released between two commands of one plan, which needs over 2,000 payments:
`TestKnownIssueClosePaysOlderDebtThatIsHeldAndReleasedDuringAPlan`. Nor does it list one whose value date is advanced after the read, or
more than 2,000 blocked debts. Listing every older debt takes quadratic time, and any further read leaves the same interval before
the command. A complete fix needs the ledger to [index each debtor's debts by age](bug-pay-due-order.md#rejected).
