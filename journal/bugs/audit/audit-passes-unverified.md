# The audit passed what it had not verified

**Found by** a review of the project's own records.

**Symptom.** The audit passed an outcome whose time no group had recorded, although it could have been late. With `--checkpoint`, it passed a change of older history unless it got `--reread`.

**Cause.** Both defaults took a missing check for a passed one.

**Fix.** Such an outcome fails `outcome_bound`. A continued audit rereads the retained history and its days, unless it gets `--reread=false`, or a group's outage hides where that history starts.
`--reread` had verified every day since the checkpoint's first audit, which grew without bound; it now takes the days that an audit without a checkpoint would.

**Cost.** An outcome without a time occurs only while its shard is down or after it has lost data, which both fail `cervane audit` anyway. A continued audit transfers as much as a first one, but only hashes the older events, and still holds no older debt in memory.
That time was not measured.

**Tests.** `TestAuditFailsALateOutcomeWithoutARecordedTime`, `TestAuditContinuesFromItsCheckpoint`.

## An accepted loss

The audit also fails every period with an accepted loss, even if nothing was lost. No audit of the cluster can do better. Take two runs, of which one has a confirmed deposit in the lost interval.
A deposit concerns one ledger, so every surviving group has the same state in both, and an audit that passed one would pass the other. Only the members' own records tell them apart.
`TestKnownIssueAuditPassesAnAcceptedLossOfNoWrite`.
