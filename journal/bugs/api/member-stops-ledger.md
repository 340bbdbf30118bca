# One member stopped a ledger with small writes

**Found by** an independent test of the limits.

**Symptom.** A member with 999,000 unfunded debts switched `intraday_payments` off and on, in 800 writes. No cycle of that ledger settled for 222 s, and the audit found a late outcome.

**Cause.** The setting was part of the filter of the debtor's queue, so each opt-in sorted all its debts again, and each opt-out popped them. The leader refused nothing,
because it ignored any lag below 512 KiB of commands.

**Fix.** The queue holds routine debts whatever the setting, and a round stops at the first of them if the debtor has opted out. The leader
[admits by measured apply time](../../decisions/fair-share-of-a-ledger.md), for each member and in total.

**The same mistake elsewhere.** A change of a creditor's suspension discarded the queues of all its debtors; a resumption now queues only the debts to that creditor.
One opt-in of a funded debtor put 10,000 payments into each of the next hundred entries, and delayed cycles by 6 s. That budget now follows the time.

**Cost.** A debtor with urgent debts only keeps 24 bytes for each routine debt. A backlog of intraday payments is paid at 100,000 a second, where a busy ledger could reach twice
that. A leader reads its clock once for each request. A member that uses much of a ledger's time can get `OVERLOADED`.

**Tests.** `TestSmallCommandsDoNotReadEveryDebtOfADebtor`, `TestBacklogOfPaymentsFollowsTheTimeAndNotTheEntries`, `TestCostlyCommandsOfOneOwnerDelayNoOther`,
`TestCostlyCommandsOfManyOwnersBuildABoundedBacklog` and `TestCostlyEntriesAreMergedInsteadOfQueued`.
