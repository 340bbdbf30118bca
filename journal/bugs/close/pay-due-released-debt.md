# `--pay-due` paid a newer debt before an older one that had been released

**Found by** an independent test of the close of day, as a lead.

**Symptom.** A member had a held debt, 60,000 small ones and a newest one. It released the hold after 4,000 payments of the close. The close then
spent its last funds on the newest debt and left the oldest unpaid, in 3 of 3 runs. A reservation that ended, or a creditor's resumption, had the same effect.

**Cause.** The ledger [checks one older debt](pay-due-order.md) for each payment: the previous one in the plan. A plan lacked the debts
that were blocked when it read them, and counted a partly reserved debt as paid.

**Fix.** A plan keeps the blocked debts. Each command lists them before their debtor's first newer debt, as payments and as preceding IDs.
The ledger pays one that is free by then, and ignores the others. Only checking them would skip the debtor in the last plan, with its funds unspent.

**Cost.** A command has up to 2,000 more entries, and the gateway also holds the held due debts. No replicated rule changes.

**Tests.** `released_debt_test.go` in `internal/settlement/closing`.

## Debts that no plan lists

A command still lacked an older debt that was held and released between two commands, whose value date was advanced after the read, or that
was among over 2,000 blocked debts. No read of the closer can close that interval.

From version 6 the ledger finds the oldest debt itself, without a new index: each pair already orders its debts, so a heap of the
debtor's pairs merges them. It pays the older debts before a listed one, and skips the debtor after 10,000 such payments in a command.
It also refuses a command while over 20,000 debts that fell due at once are still being marked, since those looked blocked.

**Cost.** Each command reads the pairs of its funded debtors. These are single runs with a million debts and the first limit of a million reads, in one process on a busy machine:

| Debts | Payment phase before | After | Longest command after |
|---|---|---|---|
| Among 40,000 members | 21 s | 22 s | 0.08 s |
| Among 2,000 | 20 s | 47 s | 0.19 s |
| Among 100, half of them due a day after the closed date | 10 s | 35 s | 0.50 s |

**Tests.** `released_debt_test.go`, `TestVersion5PaysOnlyListedDebts` and `TestWorkersChangeNoPaymentOfAClose`.

## What remained in version 6

Version 7 removes this by [paying inside the ledger](../../decisions/close-payments.md).

That cost is quadratic in a dense ledger, and would stall one with 25 million debts for seconds in each command. So a command [stops searching](close-stalls-ledger.md) after
20,000 pairs and debts, which takes over 10,000 open debts, and follows the plan as before.
`TestKnownIssueClosePaysAnUnlistedOlderDebtAfterItsReadLimit` lowers the limit to show it. A permanent index by age would remove the limit; it was not built.
