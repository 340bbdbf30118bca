# A second report holds a debt for a debit that has been applied

## Found

An independent test of the [funds holds](reapply-funds-spent-first.md).
A backup was restored again while a debt was held. The second report first ran after the first report's withdrawal had
applied. It held the debt again, with exit status 0 and no `held_debts`. No funds are lost.

## Cause

The second report has the hold as a write, but not the rejected withdrawal.

## Still open

No fix was attempted. The hold has only a digest of the debits, so the run cannot query whether they have applied.
Skipping it would expose the funds when the second report runs first, which
`TestHoldForADebitOutlastsASuspensionAndASecondReport` forbids. A further run of the first report releases the hold.
`TestKnownIssueSecondReportHoldsNoDebtForAnAppliedDebit` shows the bug and checks that remedy.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
