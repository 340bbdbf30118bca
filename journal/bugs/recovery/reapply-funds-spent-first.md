# After a restore, cycles spent the funds of a confirmed withdrawal

## Found

An independent test of the restore procedure. After the backup, a cycle paid a member 100.00. The member withdrew that,
and then joined two mutual debts that it could not fund. `cluster reapply` rejected the withdrawal and posted the debts.
The finder settled both cycles, so every later run rejected the withdrawal too, and the members held 300.00 instead of
200.00. Transfers and payments had the same fault, and a cycle could settle the debt of a rejected payment.

## Cause

Only the later writes of a rejected write's obligation waited for it. Nothing reserved the payer's receipts.

## Fix

While an account has a rejected withdrawal, transfer or payment, the command holds its open debts on that ledger. The run
that applies those writes releases them. By `legs.csv`, two kinds of debt stay free:

- One that the undone cycles and the applied payments paid in full. Cycles cannot spend more on it than they did.
- One that precedes the rejected write, and of which an undone cycle paid a part. That cycle may have funded the write.

A later debt that was paid in part is held only [until a run makes no progress](reapply-funds-hold-deadlock.md).

## Options

Sixteen seeds of 300 random writes by 8 members on 3 ledgers. Each loss report was reapplied with each build, and the
command repeated until a run applied nothing more. The first runs rejected 73 writes.

| Debts that are held | Writes still rejected | Seeds with none | Holds after the first run | After the last |
|---|---|---|---|---|
| None | 21 | 4 | 0 | 0 |
| **The payer's** | 11 | 8 | 82 | 2 |
| Every account's on the payer's ledger | 7 | 10 | 423 | 67 |

The chosen rule left fewer writes than no rule with 9 seeds, and more with 3. The last rule is incomplete too, and
keeps uninvolved members out of netting.

Withholding the payer's later posts was not built. It misses the debts in the backup, moves confirmed posts past their
day's cut-off, and lets a member's retry post a debt without its cancellation.

## Cost

Each run lists the open debts of each ledger's copy, and needs an unchanged `legs.csv` if such a write is rejected. A held
debt is neither netted nor paid by a close until the write applies, or the debtor or an operator releases it.

## Tests

`TestReapplyHoldsDebtsThatCanSpendTheFundsOfARejectedDebit` and `TestHoldForADebitOutlastsASuspensionAndASecondReport`.

## Still open

The finder can choose other cycles than the undone ones. It can pay more of a debt that stays free, because a hold has no
amount, or spend the funds from which another member paid the receipt. Both rules above left such writes. A complete fix
has to repeat the undone cycles between the writes, atomically across ledgers, which was not attempted.
`TestKnownIssueDebitAppliesAfterTheFinderChoosesOtherCycles` shows it.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
