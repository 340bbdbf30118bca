# A default retention could delete the states of a backup with a longer one

**Found by** an independent test of the fix in [lost-descriptor.md](lost-descriptor.md), which caused the first row. The others were found by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `backup disable` and the loss of `backup.json`, `backup enable` shortened 90 days to 7. So it did with a descriptor of 0.5.0, and with the setting for another location. | An unknown retention counted as 0. | If the location has a manifest, the claim requires `--retention`, or the present setting for that same location. | `TestDefaultRetentionIsRefusedForABackupWithAnUnknownOne`, `TestRepeatedEnableKeepsTheOmittedOptions` |
| The copier pruned by its own setting, even if that was claimed for an empty mount point, or had just been extended. | It never read the location's retention. | It applies the longer of both, read just before it prunes. | `TestCopierKeepsTheLongerRetentionOfItsLocation`, `TestPruningFollowsAClaimDuringTheCopy` |
| It then stored that setting in a recovered descriptor. | Only the descriptor had the retention. | Each manifest has it too. | `TestCopierKeepsTheLongerRetentionOfItsLocation` |

**Rejected.** A claim could adopt the manifest's retention instead of failing. But that is outdated if no copy has followed the last claim.

**Limit.** If `backup.json` is lost between a shortening and the next copy, the last manifest's longer retention returns, until `--retention` is repeated. That deletes nothing, and the copier cannot tell it from a mounted backup.

**Cost.** One more read of the descriptor for each pruning, which is about hourly, and one more field in a manifest, which 0.5.0 ignores.
`backup enable` needs `--retention` once for a disabled backup of 0.5.0, and for a new directory on another machine while `archive-1` runs 0.5.0.

## A mounted backup of 0.5.0

**Found** by reading the fix above.

**Symptom.** A backup of 0.5.0 that was mounted over a location claimed while empty was pruned by the present setting.

**Cause.** 0.5.0 recorded no retention, so the copier could not tell that backup from the one that an upgraded cluster continues, for which its setting is right.

**Fix.** `backup.toml` says whether its claim has recorded the retention in the location. If it has, and the location names none, the copier goes on copying, deletes nothing, and fails the status until `backup enable --retention`.
That flag is a TOML comment, because 0.5.0 refuses unknown keys and must read the file until `finish-upgrade`. Its own `backup enable` drops the comment, which is then the truth.

**Rejected.** Never pruning a backup without a retention would add a step to every upgrade. The age of a backup's oldest state gives only a lower bound of its retention. A file on the archive would miss a claim while the cluster is stopped.

**Cost.** Nothing measurable: the copier had already read the descriptor. Such a backup grows until the operator acts. A claim that 0.5.0 itself has made on an empty mount point keeps that release's behaviour: `TestKnownIssueMountedBackupKeepsItsStatesUnderAClaimOfThePreviousRelease`.

**Tests.** `TestBackupWithoutARetentionIsNotPrunedInTheLocationOfAnother`, `TestBackupOfThePreviousReleaseNeedsARetentionOnlyInTheLocationOfAnother`.
