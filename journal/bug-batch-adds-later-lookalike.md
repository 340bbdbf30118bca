# A batch adds a later look-alike instead of a removed name

**Found by** an independent test of the fixes to batches, on separate processes. Still open.

**Symptom.** `acme` is removed. A batch deposits to `acme` and then to `Acme` on one ledger. The first deposit is rejected, and `Acme` becomes the
member; separate calls, and the build of format 4, give the opposite. A post to `Acme` as the second item gets `NOT_FOUND` instead of `INVALID_ARGUMENT`.

**Cause**, by reading. Since d926e086, `matchNames` registers the new names before `addRemovedNames` adds the removed ones.

**Not tried.** Add the names in the batch's order.

**Test.** `TestKnownIssueBatchAddsARemovedNameBeforeALaterLookalike`.
