# A default retention could delete the states of a backup with a longer one

**Found by** an independent test of the fix in [lost-descriptor.md](lost-descriptor.md), which caused the first row. The others were found by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `backup disable` and the loss of `backup.json`, `backup enable` shortened 90 days to 7. So it did with a descriptor of 0.5.0, and with the setting for another location. | An unknown retention counted as 0. | If the location has a manifest, the claim requires `--retention`, or the present setting for that same location. | `TestDefaultRetentionIsRefusedForABackupWithAnUnknownOne`, `TestRepeatedEnableKeepsTheOmittedOptions` |
| The copier pruned by its own setting, even if that was claimed for an empty mount point, or had just been extended. | It never read the location's retention. | It applies the longer of both, read just before it prunes. | `TestCopierKeepsTheLongerRetentionOfItsLocation`, `TestPruningFollowsAClaimDuringTheCopy` |
| It then stored that setting in a recovered descriptor. | Only the descriptor had the retention. | Each manifest has it too. | `TestCopierKeepsTheLongerRetentionOfItsLocation` |

**Rejected.** A claim could adopt the manifest's retention instead of failing. But that is outdated if no copy has followed the last claim.

**Limit.** 0.5.0 recorded no retention. If its backup is mounted over a location that was claimed while empty, the copier has only its own setting.

**Cost.** One more read of the descriptor for each pruning, which is about hourly, and one more field in a manifest, which 0.5.0 ignores.
`backup enable` needs `--retention` once for a disabled backup of 0.5.0, and for a new directory on another machine while `archive-1` runs 0.5.0.
