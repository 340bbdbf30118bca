# A batch adds a later look-alike instead of a removed name

**Found by** an independent test of the fixes to batches, on separate processes.

**Symptom.** `acme` is removed. A batch deposits to `acme` and then to `Acme` on one ledger. The first deposit is rejected, and `Acme` becomes the
member; separate calls, and the build of format 4, give the opposite. A post to `Acme` as the second item gets `NOT_FOUND` instead of `INVALID_ARGUMENT`.

**Cause.** Since d926e086, `matchNames` registers the new names before `addRemovedNames` adds the removed ones.

**Fix.** `splitPage` ends a registry command before the look-alike of a removed name that the batch adds, so that name returns first. The additions
also keep their own order, and precede the look-ups. Before, a transfer to `Beta` on one ledger moved its addition ahead of `beta`'s on another.

**Rejected.** One command for the removed and the new names: the registry would skip all of it for a repeated `AddMembers`, which would then report no rejection.

**Cost.** One query for a batch that has look-alikes among its new names, and up to two commands for each removed one of them.

**Test.** `TestBatchAddsARemovedNameBeforeALaterLookalike`.
