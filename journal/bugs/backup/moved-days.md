# Moved days were not verified, had no second copy, and could go to an empty mount point

**Found by** an independent test of the operator's tools, and an independent review of the external services.

**Symptom.** `backup verify` passed with a damaged day. The first day moved to the mount point of a missing file system. For a second after a start, the archive said that it had no backup.

**Cause.** The verification read only chunks. The copier claimed any empty location. The day store got its settings from a loop that polls each second.

**Fix.** The verification compares each moved day of the replayed state with its seal. `cluster backup` copies those days too. Only `backup enable` claims a location; one that the copier finds empty gets copies, but no day, and fails the status. Each call of the day store reads the files.
Refusing an empty location altogether was rejected, because a spare without the mount would then make no backup at all.

**Cost.** `cluster backup` and `backup verify` read every moved day, unless they get `--without-moved-days`.

**Tests.** `TestMovedDaysStayReadableAlsoAfterARestore`, `TestLocationThatWasFoundEmptyTakesNoDayUntilItIsClaimed`, `TestDayStoreServesBeforeTheFirstCopy`.

## The second copy

Until the next `cluster backup`, the location still had the only copy of a day, so one fault lost it. A review of the project's own records listed that.

| Option | Verdict |
|---|---|
| Move a day only after a `cluster backup` has copied it | Stops the moves of every cluster that takes none, until its disks are full. |
| A second continuous location | Stops the moves of every existing cluster until its operator has configured one. |
| Drop the archive's copy once a `cluster backup` has the day | The cluster cannot know that such a directory is kept. |
| **A copy on the disk of `archive-1`** | Chosen. It was first rejected because it is lost with that machine, but the location then refills it. |

A record is stored in both places before its day is marked as moved. Statements are read from the local copy, which has a digest. A check of the location replaces a missing or damaged local copy, and so does an hourly refill for missing ones.
The other direction is `backup copy-days`. A first design had `backup status` repair the location, which would have hidden its damage from a following `backup verify`.

**Cost.** The disk of `archive-1` grows by one copy of each day, where it was bounded; without moves the cluster holds four. Two copies on one disk, as with a location on the archive's own, are still lost together.

**Tests.** `TestMovedDaySurvivesTheLossOfItsLocation`, and `day_copies_test.go` in `internal/server/backup`.
