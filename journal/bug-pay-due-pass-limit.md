# The limits of `--pay-due` left funded debts unpaid

**Found by** a test of the limits that [an earlier fix](bug-pay-due-concurrent-gateways.md) had kept: 4 plans of 16 passes.

**Symptom.** Without any traffic, a cluster paid 64 debts of a chain of 100 that was posted from its end. In unit tests, 70 in funds paid
under half of a cycle of 300 debts of 100, and a second gateway that outdated all four plans left 12 of 256 funded debts unpaid.

**Cause.** A pass followed the posting order, so funds could advance by only one debt in each. The limit counted passes, whether or not
they paid debts in full. The last plan was trusted although its reads could be inconsistent.

**Fix.** The debtors are queued in topological order, so debts without a cycle need one payment each. A receipt queues its creditor again.
A debtor gets 16 payments in a plan ([now 64](bug-pay-due-split-funds.md)), and 16 more for each debt that it pays in full. After a fourth plan that is not final, the closer sends
every debt once in that order. The ledger decides the amounts, so this depends on no balance that was read.

With 10,000 random debts (log-normal, median 10,000), these stayed open. An asterisk marks a close that left no debt funded.

| Members | Funds of each | Before | At most 16 payments of any one debt (rejected) | Fix |
|---|---|---|---|---|
| 20 | 30,000 | 7,410 | 3,894 | 1,674* |
| 20 | 3,000 | 9,662 | 9,501 | 1,743* |
| 20 | 100 | 9,991 | 9,984 | 9,979 |
| 500 | 3,000 | 7,339 | 7,319* | 7,319* |
| 500 | 100 | 9,647 | 9,341 | 9,367 |

**Cost.** A plan can have 16 payments for each debt. The final list takes up to one command for 2,000 due debts. With 100,000 debts, two gateways
and continuous deposits on a busy machine, a close took 4.5, 4.7 and 4.0 s instead of 2.5, 5.9 and 2.4 s. No replicated rule changes.

**Tests.** `funded_debts_test.go` in `internal/settlement/closing`.

## Still open

- Funds that circulate among far larger debts stop at the limit of payments. The number of rounds depends on the graph.
  Without the limit, 1 in funds cleared 9 debts of 10,000, but in 90,000
  payments. Their number grows with the amounts, so such a close need not end in practice. It would take a set-off as a new ledger command.
  For the same reason the final list passes only once through a cycle, also if every plan was outdated.
- Funds or debts that arrive after the last plan are missed. Any further plan leaves the same interval before the cut-off. The ledger would have to
  refuse writes meanwhile, or pay in the cut-off's own log entry, for which it [lacks an index](bug-pay-due-order.md#rejected).
