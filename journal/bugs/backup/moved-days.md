# Moved days were not verified, had no second copy, and could go to an empty mount point

**Found by** an independent test of the operator's tools, and an independent review of the external services.

**Symptom.** `backup verify` passed with a damaged day. The first day moved to the mount point of a missing file system. For a second after a start, the archive said that it had no backup.

**Cause.** The verification read only chunks. The copier claimed any empty location. The day store got its settings from a loop that polls each second.

**Fix.** The verification compares each moved day of the replayed state with its seal. `cluster backup` copies those days too. Only `backup enable` claims a location; one that the copier finds empty gets copies, but no day, and fails the status. Each call of the day store reads the files.
Refusing an empty location altogether was rejected, because a spare without the mount would then make no backup at all.

**Cost.** `cluster backup` and `backup verify` read every moved day, unless they get `--without-moved-days`.

**Tests.** `TestMovedDaysStayReadableAlsoAfterARestore`, `TestLocationThatWasFoundEmptyTakesNoDayUntilItIsClaimed`, `TestDayStoreServesBeforeTheFirstCopy`.

## Still open

Until the next `cluster backup`, the location has the only copy of a day: `TestKnownIssueMovedDaySurvivesTheLossOfItsLocation`. Removing that needs a second continuous location.
Two other ways were considered. A copy on the archive's disk grows without bound, and is lost with each replacement of that machine. Moving a day only after a `cluster backup` has copied it stops the moves of every cluster that takes none, until its disks are full.
