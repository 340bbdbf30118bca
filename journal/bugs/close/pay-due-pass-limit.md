# The limits of `--pay-due` left funded debts unpaid

**Found by** a test of the limits that [an earlier fix](pay-due-concurrent-gateways.md) had kept: 4 plans of 16 passes.

**Symptom.** Without any traffic, a cluster paid 64 debts of a chain of 100 that was posted from its end. In unit tests, 70 in funds paid
under half of a cycle of 300 debts of 100, and a second gateway that outdated all four plans left 12 of 256 funded debts unpaid.

**Cause.** A pass followed the posting order, so funds could advance by only one debt in each. The limit counted passes, whether or not
they paid debts in full. The last plan was trusted although its reads could be inconsistent.

**Fix.** The debtors are queued in topological order, so debts without a cycle need one payment each. A receipt queues its creditor again.
A debtor gets 16 payments in a plan ([now 64](pay-due-split-funds.md)), and 16 more for each debt that it pays in full. After a fourth plan that is not final, the closer sends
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

## Arrivals after the last plan

Funds or debts that arrived after the last plan were missed. Two changes of the closer failed:

- Planning until a plan is empty did not end while a deposit preceded each read: 10,002 reads for 10,000 deposits. The interval before the cut-off also remains.
- Sending the final list in the cut-off's own request spent the late deposit of the known issue's test. It still missed a funded debt
  that was posted after the last read, and any debt beyond the 2,000 of one command, so it would only have hidden the issue from that test.

The closer cannot name a debt that it has not read. So from version 6 the cut-off itself visits each funded account and
[finds its due debts](pay-due-released-debt.md#debts-that-no-plan-lists). A repeated cut-off pays nothing, because its payments are repeated too.
Nor does that of a ledger that begins the day after another's cut-off, which may hold funds of the next day.

**Cost.** A field and a rule of version 6. With a million debts, the cut-off took up to 0.15 s instead of 0.05 ms. A close that only gateways of earlier builds run keeps the gap.

**Tests.** `TestCloseSpendsDepositJustBeforeCutOff`, the tests after it, and `TestCutOffMatchesUnlimitedPassesOnDebtsAfterTheLastPlan`.

## What remained in version 6

Version 7 removes both by [paying inside the ledger](../../decisions/close-payments.md).

**Funds that circulate among far larger debts** stop at the limit of payments. For the same reason the final list passes only once
through a cycle, also if every plan was outdated.

No bounded list of direct payments can pay them. A payment is at most its debtor's balance, so debts of a total D need at least D / F
payments if their parties hold F, and an amount may be 10^18. A closer without the limit of plans paid a cycle of 9 debts with 1 in funds:

| Each debt | Payments | Statement entries | Time, without replication |
|---|---|---|---|
| 1,000 | 9,000 | 18,000 | 0.12 s |
| 10,000 | 90,000 | 180,000 | 1.2 s |
| 100,000 | 900,000 | 1,800,000 | 10 s |

Two members could thus stop every close and fill the archive, which never expires. Only a set-off clears such a cycle, as the finder's does.

**One log entry must end soon**, so the cut-off stops at [its limits](../../../docs/guides/close-of-day.md#paying-the-due-debts). A deposit that follows it in the same entry
also belongs to the day, and is not spent. `TestKnownIssueCutOffPaysEveryFundedDebt` shows both. Paying at the entry's end was not tried:
by then the ledger accepts cycles of the next day, whose funds it would have to leave out.
