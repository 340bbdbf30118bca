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

## The statements of a long day

The close that wrote the statements of a day longer than `history_retention` also let its events expire, so no audit compared them.
A seal's `next_from_ms` is only a lower bound, so the closer now sets it to the day's own start, and no replicated rule changes. The default
period includes that day. The cluster's first day is excepted, because its first events may have expired before its close.

**Cost.** Ledgers and shards retain two such days instead of one: up to 16 days with only automatic closes. A daily close with the default retention costs nothing.
The default audit reads both days, so during a ledger's outage it needs `--since` once they together exceed `history_retention`.
An audit whose `--since` is within the last closed day reads all of that day's events.

**Review.** The first version retained from the day's first batch. The audit starts at the previous cut-off, so a shard's earlier outcome
could expire within its period; the seal now has that cut-off. Three tests expected the expiry at the day's own close. They expect the
same expiry at the next close, with the same limits, which an independent review has checked.

**Tests.** `TestEventsOfTheLastClosedDayAreRetained` and `TestOpenDayIsAuditedUntilItsCloseExpiresIt`.
