# A restore dropped the request IDs of member calls

**Found by** an independent test of those IDs. A review found the second symptom.

**Symptom.** After `cluster reapply`, a repeated addition, removal or revocation from after the backup applied again. A second
`reapply` from another copy of the cluster directory removed a readmitted member.

**Cause.** The loss report had only the difference of the member lists, and only a local file recorded what `reapply` had done.

**Fix.** The report has the registry's new call keys and the ledgers' entries for finished revocations, and `reapply` stores both
in the registry, where `RevokeToken` also looks. It also stores a call key
for each of its own changes of members.

**Attempt.** Writing the revocations' entries to a ledger failed, because only a gateway may.

**Cost.** One registry command for each key, and a read of each ledger's revocations. A report fails, and can be repeated, if a ledger
stops between its two reads. The keys expire with `history_retention`, like the IDs of the report's other writes.
Without shard 1, a gateway cannot find a restored revocation's key, as [without its ledgers](../tokens/late-member-revocation.md#a-delay-before-the-gateway).

**Tests.** `TestReapplyKeepsTheRequestIDsOfMemberCalls` and `TestReapplyPredictsAndRemembersChangesOfMembers`.

## A name without an account

**Symptom.** A repeated addition brought back a name that was first added, and removed, after the backup and had no account. An addition's key only
stops the return of a name that the registry has as removed, and the report lacked this one.

**Fix.** The report also lists the non-members whose removal a ledger has recorded since the backup, so `reapply` adds and removes them.

**Rejected.** Skipping a finished `AddMembers` entirely would report a name that it had rejected as added.

**Cost.** About 2 s of `reapply` for each such name.

**Test.** `TestRepeatedAdditionAfterReapplyKeepsTheRemovalOfANameWithoutAnAccount`.

## A rejected change

**Found by** an independent test of the first fix. `reapply` also stored the key of a removal that it had rejected, so a repetition was a false duplicate.
A rejected addition of a removed name had the same fault. The keys are hashes, which do not show their member.

**Fix.** `RemoveMember` and `AddMember` store a second key, with the call's key, its kind and the name. `reapply` omits the keys of the changes that it
rejects, and a later run that applies them stores them.

**Cost.** One more registry command for each such call with a request ID.

**Test.** `TestRemovalThatReapplyRejectedCanBeRepeated`.

## A rejected change was applied twice

**Found by** an independent test of that fix. A client repeated a rejected removal, and the member was added again. The next `reapply` removed it again,
because it counted only its own changes as applied.

**Fix.** `reapply` stores a marker for each unused call key whose change it rejects. A later run skips the change if the registry has both the marker and
the key. The key alone is insufficient: a call that was repeated before the first run can be the earlier of two removals of one name.

**Cost.** One registry command for each rejected call.

**Test.** `TestReapplySkipsARejectedRemovalThatItsClientRepeated`.

## Still open

A gateway of state-machine version 5 stored no second key. Nor does `AddMembers`: its one key covers all of its names, so omitting it for a rejected one
would let a repetition undo another's removal. `TestKnownIssueCallWithoutASubjectThatReapplyRejectedCanBeRepeated` shows the latter.
A key for each of its names has not been tried.

## Later

The loss report and `cluster reapply` [were deleted](../../decisions/continuous-backup.md). A lost group now rebuilds without a rollback of the others.
