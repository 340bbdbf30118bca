# A removed look-alike was a member again after the next restore

## Found

An independent test of the restore tools. After a backup, `acme` was replaced by `Acme` and then put back. After `cluster reapply`, a
new backup and its restore, both were members.

## Cause

A restore registers the name of every account that has no record of a removal. `cluster reapply` made that record by adding and
removing the name, and the addition was refused because it looked like a member's.

## Fix

The command imports such a name, as a restore would, and then removes it like any other.

## Cost

The two names are both members for about a second, while the ledgers are paused.

## Tests

`TestRemovedLookalikeStaysRemovedInNextRestore`.
