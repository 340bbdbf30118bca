# A restore on a slow clock can accept an undone cursor

## Found

A review of the project's own records.

## Cause

A restored log starts at an index that counts 10 µs intervals on the clock of the restoring machine. If the previous
cluster was itself restored, and this clock is behind the time of that restore, the new log starts below the previous
one. It refuses the previous cursors only until it reaches them. A backup of a cluster that a fast clock had restored
could not be restored at all until that time.

## Fix

A restore no longer has only the clock. `used-index.json` records the highest known index in the backup, in the restored
cluster's directory and in the loss report, which adds the surviving ledgers' cursors and times. If the clock is not past
that index and the backup's own, the new logs start 2^36 entries after it. An index that a partial cursor cannot hold is refused.

Not built: a margin at every restore, which would put the logs ahead of right clocks, so that a restore of another backup would
start below them; and a refusal, which after one fast clock would leave a lost cluster down until that time.

## What stays

A restore that has no loss report, from a copy of the backup that holds no record of the earlier restore. Its inputs are the
backup and the clock, and both can equal those of the earlier one, so no rule gives it a higher index. A random index would only
make the overlap unlikely: a stream's cursor leaves the index 46 bits, of which time has used a third.
`TestKnownIssueRestoreOfSeparateCopyWithSlowClockSkipsUndoneCursors` shows it. Without a report, a record also lacks the length of the
earlier log, so a clock that has passed that log's start by less than 10 µs for each of its entries goes unnoticed.

## Cost

A restore writes one file into its backup, unless that is read-only. Each restore with a wrong clock uses 8 days of the indexes,
which last until 2042.

## Tests

`TestRestoreWithSlowClockSkipsUndoneCursors`, `TestRestoreFollowsRightClockAndBackupOfFastOne`,
`TestLossReportKeepsRestoreAboveLogOfFastClock`.

## Still open

`TestKnownIssueRestoreWithAClockJustPastAnEarlierOneSkipsUndoneCursors` shows the clock just past the earlier log's start.

**Attempts.** Both passed that test:

1. `chooseFirstIndex` also added its margin of 2^36 if the clock was under a minute past the recorded index.
2. It started at least 6 million entries, which is one minute, after the recorded index.

Each put the second of two restores with right clocks ahead of the time. A restore of another backup 29 s later then started below that log, by 8 days
of indexes and by 30 s (`TestRestoreOfAnotherBackupFollowsTwoRestoresWithRightClocks`). That trades a fault with a wrong clock for one with right clocks,
so neither was kept. A right clock one second after a restore gives the same inputs as a slow one that shows that time, so no rule treats them differently.

## Later

A client now [sends the cluster's ID with its cursor](../../decisions/continuous-backup.md), so the refusal needs no clock. Both cases remain for a client that sends no ID.

**Third attempt.** A restored cluster treated a cursor without an ID as one of its predecessor, and so refused every one past the backup, whatever the clock. After one restore with a right clock,
such a client could then not resume from a cursor of the restored cluster itself (`TestClientWithoutClusterIDResumesOnARestoredCluster`).
`TestLedgerAddedAfterRestoreRefusesEarlierCursor` failed too. That trades four faults for one, so it was reverted.
