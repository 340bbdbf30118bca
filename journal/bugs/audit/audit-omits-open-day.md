# While a ledger was down, the audit passed without an open day's older history

**Found by** an independent test of [an earlier fix](audit-refuses-open-day.md).

**Symptom.** `cervane audit` without `--since` exited 0 without reading the events beyond `history_retention`, if a ledger was down at
its start and then returned, or was excused by `--outage`.

**Cause.** The default period needs the list of days and the start of every stream. `live.FindDefaultSinceMS` took any error
to mean that no open day retains history.

**Fix.** It reports that fallback. The audit then passes only if no shard, and no ledger that it has read, retains a record beyond
`history_retention` before its period. Failing on the error alone would end every audit with `--outage`, also without such history.

**Cost.** While a day is that long and a ledger is down, an audit passes only with `--since`.

**Test.** `TestAuditWithoutALedgerFailsIfItOmitsHistoryOfAnOpenDay`.

## A shard that answers late

An independent test of this fix paused a shard for 3 s, and 4 of 80 audits passed without the open day. `GetClusterStatus` succeeds without the
status of a shard that misses its 1 s probe, which the audit took for a release that reports no horizon. It now retries until
its timeout, which is a fallback as above. Test: `TestHorizonReadWaitsForTheShardStatus`.
