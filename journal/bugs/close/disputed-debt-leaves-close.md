# A debtor moved a disputed debt out of a close

**Found by** an independent test of the money rules.

**Symptom.** The creditor held a debt of yesterday. The debtor amended its value date to today, and yesterday's close listed no unpaid debt.

**Cause.** A later date counted as a postponement only if it had not begun.

**Fix.** From version 8 on, every later value date does, as for a confirmed debt. The audit checks it. The cost: a debtor cannot give a disputed debt its first value date.

**Tests.** `TestDisputedDebtStaysInCloseOfItsValueDate` and `TestDisputedDebtIsNotPostponed`.
