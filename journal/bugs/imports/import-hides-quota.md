# An import hid the quota that had stopped it

**Found by** an independent test of the clients.

**Symptom.** Beyond `participant_id_limit`, an import of 9,000 rows posted 2,158 and ended with "no row was answered for 30s",
which reads like an outage. The Python example retried without a word.

**Cause.** A row with a retryable error entered the next round, and the error was dropped.

**Fix.** The import prints the first such error of each [kind](../api/rate-limit-hides-quota.md), and its final error starts with the last one, which names the limit and
the time to wait. The example prints the cause of each retry.

**Cost.** None.

**Tests.** `TestImportNamesTheQuotaThatDelaysIt`, `TestExampleRetriesACallWithoutAVerdict`.
