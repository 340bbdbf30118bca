# After a time gap, an audit during a ledger's outage fails as incomplete

**Found by** an independent test of [the check for omitted history](audit-omits-open-day.md), which caused it.

**Symptom.** After the restore of a backup older than `history_retention`, and a close, `audit --outage` exited 1 with "the audit is incomplete".
The audit of the healthy cluster had passed the same period.

**Cause.** `CheckOmittedHistory` attributes every record beyond `history_retention` to a day. A restore, or a
[gap of an hour](../replication/clock-jump.md) in a group's log, also extends the retention.

**Fix.** A ledger's status has `day_retention_from_ms`, and the check ignores older records. `ListDays` and the archive could not give that time,
because they need every ledger. Nor could a shard's horizon, which stands still after a restore as it does for an open day.

**Cost.** One field in the API. The audit still needs `--since` if that time is unknown: with a ledger of an earlier release, or without
ledger 1, on which a first close may have begun, while no other ledger knows a close.

**Test.** `TestAuditMayOmitHistoryThatNoDayRetains`.
