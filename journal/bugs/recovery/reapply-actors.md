# Reapplied writes and the payments of a close named the wrong actor

## Found

An independent test of the restore tools found a member's own transfer among the operators' actions after a restore. A
test of the close found no `operator` in `cervane statement` for the payments of `--pay-due`.

## Cause

`cluster reapply` sent every batch as the admin, and the closer sends its commands without an actor.

## Fix

The report keeps each write's role and token ID, and the ledger names that actor in the write's events. It names the
operator `$close` in those of a close's payments.

## Rejected

A batch for each run of one actor would take a commit for almost every write.

## Cost

Replicated rules of version 4. The operators' actions now list each payment of a close.

## Tests

`TestReappliedWriteKeepsItsActor` and `TestStatementNamesCloseAsOperator`.
