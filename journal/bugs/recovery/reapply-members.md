# `cluster reapply` repeated changes of members, and its dry run missed their rejections

## Found

An independent test of the restore tools readmitted a member after a run. The next run removed it again and revoked its
new token. The dry run had also passed a removal that the run rejected.

## Cause

A change counted as pending if the present members lacked it, and a dry run checked nothing.

## Fix

A run records its changes in `reapplied-members.json`, beside the restored cluster's file. The dry run makes the
gateway's check for funds and debts on its copies of the ledgers.

## Cost

A report with removals copies every ledger. The registry [repeats the record](reapply-drops-member-request-ids.md) for other copies of the cluster directory.

## Tests

`TestReapplyPredictsAndRemembersChangesOfMembers`.

## Follow-up

An independent test then added and removed a member after the backup. The restored registry had no record of the
removal, so the next restore took the name's accounts for a member's. The command now adds such a name before it removes
it (`TestMemberRemovedAfterBackupStaysRemovedInNextRestore`).

That first added all such names at once, so two that look alike failed every run. Each is now added and removed by
itself (`TestReapplyRemovesNamesThatLookAlike`).
