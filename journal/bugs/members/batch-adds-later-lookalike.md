# A batch adds a later look-alike instead of a removed name

**Found by** an independent test of the fixes to batches, on separate processes.

**Symptom.** `acme` is removed. A batch deposits to `acme` and then to `Acme` on one ledger. The first deposit is rejected, and `Acme` becomes the
member; separate calls, and the build of format 4, give the opposite. A post to `Acme` as the second item gets `NOT_FOUND` instead of `INVALID_ARGUMENT`.

**Cause.** Since d926e086, `matchNames` registers the new names before `addRemovedNames` adds the removed ones.

**Fix.** `matchInOrder` adds a removed name that precedes a look-alike in the same registry command, so that name returns first. The additions
also keep their own order, and precede the look-ups. Before, a transfer to `Beta` on one ledger moved its addition ahead of `beta`'s on another.

**A regression.** The first fix ended the command before each such look-alike. An independent test measured 45 s for 900 pairs, instead of 0.09 s.
One command for all had been rejected because the registry skips it for a repeated `AddMembers`. The gateway now answers that case with a second
command. The 900 pairs take 0.07 s (one run).

**Repeated calls.** The same test suspected that a repeated `AddMembers([acme, Acme])` after `acme`'s removal added `Acme`, and rejected neither.
It did. A name that follows a skipped look-alike is now only looked up, and gets the first call's rejection. A repetition still adds a name
whose removed look-alike does not precede it in the call, and says so; that undoes no change.

**Cost.** One query for a batch that has look-alikes among its new names, and one more command for a repeated call.

**Tests.** `TestManyRemovedNamesReturnBeforeTheirLookalikes`, `TestRepeatedAdditionAddsNoLookalikeOfARemovedName` and
`TestBatchAddsARemovedNameBeforeALaterLookalike`.
