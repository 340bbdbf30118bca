# The audit refuses history that only an open day retains

**Found by** the project's own review.

**Symptom.** From the first close on, the ledgers keep an open day's events beyond `history_retention`. `cervane audit --since` refused
a time in that part, and the default period omitted it.

**Cause.** `live.GetEarliestSinceMS` derives the limit from `history_retention` alone. The API does not report a group's horizon, and
`findCursorAtTime` skips expired records silently, so the limit could not just be dropped.

**Fix.** `live.FindCompleteSinceMS` searches every ledger's and shard's stream for its last expired cursor. A stream is complete from
genesis if there is none, and otherwise from its oldest retained record. A ledger is also complete from the last closed day's cut-off if
no later cursor has expired. The default period starts 1 ms after that cut-off, because older records may be about to expire.
Starting at the cut-off itself failed an audit during which they did.
The follower repeats the check after its own search, so a close that expires the period meanwhile fails the audit with `CURSOR_EXPIRED`.

**Cost.** An audit of the default period first lists the days, which takes up to 5 s while a ledger is down. It then keeps the former period.

**Tests.** `TestAuditReadsHistoryThatOnlyAnOpenDayRetains` and `TestOpenDayIsAuditedUntilItsCloseExpiresIt`.

## An idle shard

Only its oldest retained outcome dated a shard's expired ones, so the period started late if a shard had been idle. `CoordinatorStatus` now has the
horizon, which the audit uses unless it advances with the clock. Assuming that a shard holds the whole open day was rejected: a shard of release 0.3.0
did not, so after an upgrade the audit could pass outcomes that it has not read. Test: `TestAuditCoversAnOpenDayBeforeItsFirstOutcome`.

## Still open

The statements of a day that is longer than `history_retention` are not compared with its events. The close that writes them also
lets those events expire: `TestKnownIssueEventsOfTheLastClosedDayAreRetained`. A prototype sealed each day with its own start as
`next_from_ms`, and the audit then compared it. That retains two such days instead of one: up to 16 days with only automatic closes.
