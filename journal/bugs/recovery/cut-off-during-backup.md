# A cut-off during a backup's pause paid nothing

**Found** by an independent test of the [payments at the cut-off](../close/pay-due-pass-limit.md#arrivals-after-the-last-plan), before their release.

**Symptom.** A deposit followed the last plan, and a backup's pause covered the cut-off. The statement had funds beside an unpaid due debt.

**Cause.** The cut-off skipped its payments during every pause, and also while over 20,000 debts that fell due at once were being marked.

**Fix.** It pays during a backup's pause, which stops only cycles. The payments are in the cut-off's log entry, and a backup
[captures again](../close/close-between-captures.md) if a cut-off falls between its captures. While debts are being marked, the ledger
rejects the cut-off as `UNAVAILABLE`, and the closer retries. Both rules are version 6.

**Cost.** Such a cut-off waits one log entry for each 20,000 unmarked debts, and for the closer's retry.

**Tests.** `TestCutOffPaysDuringABackupsPause` and `TestCutOffWaitsUntilEveryDebtIsMarkedDue`.
