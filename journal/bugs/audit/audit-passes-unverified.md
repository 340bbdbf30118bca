# The audit passed what it had not verified

**Found by** a review of the project's own records.

**Symptom.** The audit passed an outcome whose time no group had recorded, although it could have been late. With `--checkpoint`, it passed a change of older history unless it got `--reread`.

**Cause.** Both defaults took a missing check for a passed one.

**Fix.** Such an outcome fails `outcome_bound`. A continued audit rereads the retained history and its days, unless it gets `--reread=false`, or a group's outage hides where that history starts.
That default takes the days that an audit without a checkpoint would. An explicit `--reread` still verifies every day since the checkpoint's first audit; the fix had narrowed that too, which a review reverted.

**Cost.** An outcome without a time occurs only while its shard is down or after it has lost data, which both fail `cervane audit` anyway. A continued audit transfers as much as a first one, but only hashes the older events, and still holds no older debt in memory.
That time was not measured.

**Tests.** `TestAuditFailsALateOutcomeWithoutARecordedTime`, `TestAuditContinuesFromItsCheckpoint`.

## An accepted loss

The audit also fails every period with an accepted loss, even if nothing was lost: `TestKnownIssueAuditPassesAnAcceptedLossOfNoWrite`. A deposit concerns one ledger, so no other group shows whether the lost interval had one.

That was first listed as impossible to fix, which holds only if every gateway's record is lost too. A gateway could store the position of each ledger's last confirmed change, and `accept-loss` could record that its copy
covers those of all gateways. The audit could also take the members' own records. Neither was built.
