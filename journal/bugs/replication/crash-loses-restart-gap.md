# A crash just after a start lost the check by a late witness

**Found by** an independent review of the [witnesses' limits](rollback-witnesses.md), from reading.

**Symptom.** A rolled-back group started while a witness was silent, and every member crashed just after its first entry. The witness's
later answer then showed no loss.

**Cause.** A member stored its restart gap after the entry that ends it. The next start's gap began with that entry, which is later than the lost commit.

**Fix.** Before its first write after the survey, a member stores an open gap: the first of its own terms, and the time of its start.
A later run finds the two timed entries around that term during its replay. No surviving commit lies between two consecutive entries, whichever they are.
The earlier run's clock may have been ahead, so a watermark counts only if it was logged at least 5 s before the second entry.

**Cost.** One more write of `replica.initialized` at a start with a silent witness. No field is added.

**Failed attempt.** Reading the two entries from the stored log. Entries' times can decrease after an election, so the gap must begin at the maximum of all earlier ones.

**Tests.** `TestOpenGapIsCompletedAfterACrash`, `TestLateWitnessIsAskedAfterACrashBeforeTheGapIsComplete`.

## Two cases that the first fix left

An open gap was dropped if a snapshot covered its entries, because the replay then omitted them. From version 6, a snapshot keeps both
times with each [term ID](returned-disk-after-compaction.md): `TestOpenGapIsCompletedAfterASnapshot`.

Under a genesis permit no open gap was stored, because the marker overrides the permit: a crash before the first entry would give a new
group a false loss report. The gap now goes to `replica.initialized.pending`, which overrides nothing, and from there into the first marker:
`TestGenesisGapIsStoredWithoutEndingThePermit`, `TestOpenGapOfAGenesisIsCompletedAfterACrash`.
