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
Without shard 1, a gateway cannot find a restored revocation's key, as [without its ledgers](bug-late-member-revocation.md#a-delay-before-the-gateway).

**Tests.** `TestReapplyKeepsTheRequestIDsOfMemberCalls` and `TestReapplyPredictsAndRemembersChangesOfMembers`.

## Still open

The report lacks a name that was first added and then removed without an account, and an addition's key only stops the return of a name
that the registry has as removed. Restoring the key therefore did not suffice. Skipping a finished `AddMembers` entirely would report
a name that it had rejected as added. The report would have to list the registry's removed names.
`TestKnownIssueRepeatedAdditionAfterReapplyKeepsTheRemovalOfANameWithoutAnAccount` shows it.

An independent test of the fix found that `reapply` also stores the ID of a removal that it has rejected, so a repetition is a false duplicate
(`TestKnownIssueRemovalThatReapplyRejectedCanBeRepeated`). The keys are hashes, so it cannot omit that one, and omitting all would bring back the
first symptom for every other member. The fix stays for that reason. Storing each key with its member's name has not been tried.
