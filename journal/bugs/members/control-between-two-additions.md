# A control between two added ledgers was not repeated

## Found

The review of an earlier fix. Ledger 2 was added, a member was suspended, and ledger 3 was added. After a restore and both additions,
`cluster reapply` rejected the suspension on ledger 2, and the member's earlier writes there.

## Cause

A ledger refuses a change for all ledgers whose count is below the cluster's, because the later ones might lack it. Ledger 2 had
inherited the suspension, which was lifted only for a line that could apply.

## Fix

If a ledger of the backup has applied the change, the later ledgers have inherited it. The command checks that, and sets
`Reapplication.is_inherited`, which skips the refusal. Otherwise the change is still listed as rejected.

Not built: raising the change's count. A client's retry would then reach ledger 3, and undo a later change there.

## Cost

A rule of version 5, and one query for each such change.

## Tests

`TestReapplyRepeatsSuspensionBetweenTwoAdditions`.
