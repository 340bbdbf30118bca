# Controls on an added ledger

## Problem

A suspension, a cap and a withdrawn mandate were fields of each ledger's account. "All ledgers" meant those of that moment, so on
an added ledger a suspended member could post and withdraw, and a member without a mandate was debited.

## Where "for all ledgers" is stored

| Option | Verdict |
|---|---|
| In the registry | A suspension would need shard 1. A delayed duplicate, which the ledgers ignore by its ID, would overwrite a later change there, and a backup would hold the two at different moments. |
| Nowhere: inherit what every ledger has | Loses "suspended everywhere except on ledger 2". Kept as the second rule, for what version 2 stored and for caps by currency. |
| Nowhere: inherit what any ledger has | Spreads a control that was meant for one ledger. |
| **One bit for each control in the account** | Chosen. It changes in the same command as the control, and fits in the account's cache line. |

A cap has no value in a new currency. Dropping it fails open, so it becomes one minor unit; see [cap-in-new-currency.md](../bugs/netting/cap-in-new-currency.md).

## The order

1. An added ledger opens no account, and so accepts no write, until its last `InheritControlsCommand`. It ignores any later one.
2. A gateway announces the ledger to all earlier ones, reads their accounts, and sends the controls in batches.
3. A change for all ledgers names their count. After the announcement a ledger refuses a lower count as retryable.

An acknowledged change therefore either preceded every read, or was applied by the added ledger itself after step 1. Copying in
`cluster add` would have missed a change made between the copy and the last gateway's restart.

At first only a restarted gateway copied. The test that suspends a member after each restart of the addition failed: a gateway
that has not restarted already sends such a change to the new ledger, which refused it until the restart that the test held up.
Every gateway now copies as soon as the stored settings list the ledger.
