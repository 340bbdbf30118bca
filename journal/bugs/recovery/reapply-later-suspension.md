# `cluster reapply` rejected the debts of a member that was suspended later

## Found

An independent test of the restore tools added a ledger after the backup, posted a debt there, and suspended its debtor.
The post was rejected in every run.

## Cause

The ledger that is added again inherits the final suspensions, before its first repeated write.

## Fix

Before the writes of such a ledger, the command lifts each suspension that the ledger's file has yet to repeat.

## Cost

One more account event for each such member.

## Tests

`TestReapplyKeepsDebtOfMemberSuspendedLater`.
