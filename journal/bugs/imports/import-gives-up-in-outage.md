# An import gave up 20 s into one ledger's outage

**Found by** an independent test of the look-up of ID spellings.

**Symptom.** With one ledger paused for 24 s, the import exited with 1 and named no delay. The other ledger's rows behind the first affected batch were not posted.

**Cause.** The look-up retried only a rate limit beyond the SDK's timeout, and its batches mixed the ledgers in the file's order.

**Fix.** Each ledger has its own batches, which are posted in their order as they are resolved. Look-ups and checks retry every retryable error, name it, and share the posts' 30 s without an answer.

**Cost** (from the code, not measured). An import retries for up to 30 s without an answer before it fails.

**Test.** `TestOutageDelaysOnlyTheLookUpsOfItsLedger`.
