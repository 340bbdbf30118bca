# One member could exhaust a gateway

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** With 1,000 event streams and one batch of 4,000 transfers, other members' posts took over 12 s or failed.
Sixteen JSON batches of 499,000 empty items took 3.6 GB. By reading, each `ListOpenLegs` left goroutines outside the limit on
calls. Names made of U+FDFA had look-alike keys so long that a batch of them exceeded a request to the registry.

**Cause.** Each stream encoded a live batch at once, and only the pages of a replay had a bound. The limit on JSON objects
was that of submissions.

**Fix.** A live batch takes one of the caller's 8 slots for that ledger. Only submissions may have over 40,000 objects, and
an oversized batch is charged to the rate limit. A member has one report of presence at a time on each ledger. A key above
128 bytes is replaced by its digest, and the registry is asked in pages.

**Cost.** Eight stalled streams of a member delay its other streams of that ledger, for up to 30 s.

**Tests.** `TestOneCallerEncodesFewLiveBatchesAtOnce`, `TestOversizedJSONBatchIsNotDecoded`,
`TestPollingStartsOnePresenceReportAtATime` and `TestNamesWithLongKeysAreChecked`.
