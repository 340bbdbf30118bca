# Stored settings fell behind after a loss or an interrupted addition

**Found by** an independent test of the operator's tools.

**Symptom.** A shard from an old backup settled no cycle on an added ledger. After ledger 1's loss, or an interrupted `cluster add`, every `cluster restart` failed, and an added ledger could vanish from the API.

**Cause.** Nothing stored the lost revision again. The restart read only ledger 1, and proposed its counts to groups that had larger ones.

**Fix.** `accept-loss` gives each group the latest revision, and restarts a shard that has gained a ledger. An addition continues from the largest counts that any group has stored.

**Tests.** `TestGroupsGetBackTheSettingsThatTheyHaveLost`, `TestRestartCompletesAnAdditionThatOnlyAnotherGroupHasStored`.

**Cost.** A few seconds of that command.
