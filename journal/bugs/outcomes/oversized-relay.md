# A relay above 8 MiB stopped a watcher for good

**Found by** an independent test at high volume, on release 0.3.0. A reading of the code found the timeout.

**Symptom.** After 240,000 claims in one millisecond of ledger time, which a pause or a clock correction causes, the peer's watermark
never moved again, and its escrows were never refunded. Nothing was logged.

**Cause.** A range ends only at a change of time, so its command could exceed the replica's limit. The watcher dropped that
error and asked for the same range again. Its query also had a fixed timeout of 2 s, in which 100,000 secrets need 15 Mbit/s.

**Fix.** The watcher applies a range in commands of 110,000 reveals. Each waits for its predecessor's success, and only the last advances
the watermark. That needs no new rule or message, so it works against a source of any release, and a stuck watcher continues after
its own ledger's upgrade. The query's timeout is twice the duration of the previous query, and at least 2 s. A failure other than an
outage or an overload is logged, and counted in `cervane_ledger_watcher_failures_total`.

**Not built:** a watermark of time and index, which changes the replicated state. Sending the parts without waiting is unsafe: one
that is refused for overload would be skipped.

**Cost.** One commit delay for each further part.

**Tests.** `TestRelayOfOneMillisecondAboveTheCommandLimitIsAppliedInParts`, `TestQueryTimeoutGrowsUntilTheAnswerArrives`.
