# The audit refuses history that only an open day retains

**Found by** the project's own review. It is still open.

**Symptom.** From the first close on, the ledgers keep an open day's events beyond `history_retention`. `cervane audit --since` refuses
a time in that part, and the default period omits it. A day that is longer than `history_retention` is thus verified in the archive,
but never compared with the events.

**Cause.** `live.GetEarliestSinceMS` derives the limit from `history_retention` alone.

**Why it is open.** The API does not report where a group's retained history starts. Without the limit, `findCursorAtTime` skips expired
records silently, so the audit could report a period that it has not read. A fix must find the oldest record of every ledger and shard,
and handle a close that lets those records expire during the audit.

**Workaround.** Keep `history_retention` longer than the interval between closes plus the delay of the audit.

**Test.** The expected failure `TestKnownIssueAuditReadsHistoryThatOnlyAnOpenDayRetains`.
