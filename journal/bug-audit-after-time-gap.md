# After a time gap, an audit during a ledger's outage fails as incomplete

**Found by** an independent test of [the check for omitted history](bug-audit-omits-open-day.md), which caused it.

**Symptom.** After the restore of a backup older than `history_retention`, and a close, `audit --outage` exited 1 with "the audit is incomplete".
The audit of the healthy cluster had passed the same period.

**Cause.** `CheckOmittedHistory` attributes every record beyond `history_retention` to a day. A restore, or a
[gap of an hour](bug-clock-jump.md) in a group's log, also extends the retention.

## Still open

The audit needs the time from which the days retain history. `ListDays` and the archive need every ledger. A shard's horizon stands still
after a restore, as it does for an open day. Passing without that time would bring the false pass back, so the audit fails, and `--since` selects a period.

**Test.** `TestKnownIssueAuditMayOmitHistoryThatNoDayRetains`.
