# The audit trusted `history_retention` after it had been raised

**Found by** an independent test of the audit's fixes.

**Symptom.** After some events had expired and the setting was raised, `audit --since T` passed with 165 of the 395 events since T. A continued audit of a healthy cluster failed with `CURSOR_EXPIRED` in its second reading.

**Cause.** The check of the period's start, the default period and the checkpoint's expiry all derived the retained history from the present setting.

**Fix.** A ledger's status has `history_start_ms`, as a shard's does. Each stream compares its start with its group's horizon after the search. The default period, which also expires the checkpoint, starts after the latest horizon.
A group of release 0.5.0 reports none, so the setting still stands in for it.

**Cost.** One `GetClusterStatus` for the default period, and one for each stream that skips records. While a group does not answer, each takes the probe's timeout. That was not measured.

**Test.** `audit_raised_retention.txtar`.

## The same mistake elsewhere

| Use of the present setting | Result |
|---|---|
| The console offered "Send it again" for a write younger than it. | If `id_retention` had been short too, the request ID could have expired, and the write would apply twice. A stored write now keeps the shortest retention of its attempts, at no measurable cost: `TestRaisedRetentionMakesNoOldWriteRepeatable`. |
| A gateway sends the actions of machines' changes and of revocations again if they are younger than it. | An expired action can be listed again. It is true, has its original time, and appears once, because its key depends only on it. Unchanged. |
