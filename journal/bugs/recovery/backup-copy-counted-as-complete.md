# A group continued from a backup, and logged no loss

**Found by** independent tests of the operator's tools.

**Symptom.** After every node had lost its disk, `accept-loss` exited with 0, the audit passed, and streams skipped events. With copies from different moments, a settled cycle stayed split.

**Cause.** An imported copy had the time of its import, so witnesses with new disks proved it. The command took the missing loss for a success.

**Fix.** The archive marks an imported chain, and nothing proves it. `accept-loss` completes every ledger that awaits that, so the order of the groups no longer matters.
Dating the copy by its backup was rejected: it would still rest on clocks.

**The same mistake elsewhere.** A group from a backup of format 5 or earlier recorded no loss, and one that continued without a replica stayed in a version that ignores losses.
A group now returns to the version of the others. `accept-loss` in an outdated copy of the operator's directory ignored the continuous backup, and is now refused.

**Tests.** `TestCopiesFromBackupsAreALoggedLossWithoutAnyWitness`, `TestLossOfAGroupFromAnEarlierVersionIsRecorded`, `TestAcceptanceNeedsTheClustersBackupFile`.

**Cost.** An idle group that continues from a backup logs a loss, even if it has lost no write.
