# `--already-paid` passed a suspension, and an approval dropped it

**Found** by an independent test of restores. On a ledger that had lost nothing, an operator with only `funds` withdrew a suspended member's balance.
And if the copy held the withdrawal as a pending approval, the repetition only reported that approval. Its execution listed the payout again, or kept a backed ledger from resuming.
If a restore had lost the withdrawal's deposit too, neither could be repeated before the resumption.

**Cause.** The flag needed no sign of a loss. It is left out of a request's digest, so that the member's repetition is a duplicate, and the approval compared that digest.

**Fix.** Without a vault, the flag passes a suspension only while the ledger is suspended or awaits its legs. A withdrawal with the flag replaces the pending approval of its request.
The new one has another ID, so that no review of the old one approves it, and `already_paid=true` in its details.
Once such a withdrawal has lacked funds, a restored ledger admits an operator's deposits and transfers to its member.

**Cost.** Once the ledger has resumed, an operator must lift a member's suspension to record its lost payout.

**Tests.** `TestPaidWithdrawalPassesASuspensionOnlyDuringARecovery`, `TestPaidWithdrawalReplacesThePendingApprovalOfItsRequest`, `TestOperatorFundsAPaidWithdrawalBeforeTheResumption`.
