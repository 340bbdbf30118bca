# A restore on a slow clock can accept an undone cursor

Open. A review of the project's own records found it, and `TestKnownIssueRestoreWithSlowClockSkipsUndoneCursors` shows it.

## Cause

A restored log starts at an index that counts 10 µs intervals on the clock of the restoring machine. If the previous
cluster was itself restored, and this clock is behind the time of that restore, the new log starts below the previous
one. It refuses the previous cursors only until it reaches them. At 1,000 entries a second, that takes 100 s for each
second of that difference.

## Why it stays

A restore has only the backup and the clock, because the previous cluster may be gone. Two restores of one backup that
read the same time have equal inputs, so no rule can give the second a higher index. A clock that is more than a minute
before the backup is already refused. A random index would make the overlap unlikely, but every restore must also exceed
its backup's index, and a stream's cursor leaves the index 46 bits, of which time has used a third.
