# A crash just after a start lost the check by a late witness

**Found by** an independent review of the [witnesses' limits](bug-rollback-witnesses.md), from reading.

**Symptom.** A rolled-back group started while a witness was silent, and every member crashed just after its first entry. The witness's
later answer then showed no loss.

**Cause.** A member stored its restart gap after the entry that ends it. The next start's gap began with that entry, which is later than the lost commit.

**Fix.** Before its first write after the survey, a member stores an open gap: the first of its own terms, and the time of its start.
A later run finds the two timed entries around that term during its replay. No surviving commit lies between two consecutive entries, whichever they are.
The earlier run's clock may have been ahead, so a watermark counts only if it was logged at least 5 s before the second entry.

**Cost.** One more write of `replica.initialized` at a start with a silent witness. No field is added.

**Failed attempt.** Reading the two entries from the stored log. Entries' times can decrease after an election, so the gap must begin at the maximum of all earlier ones.

**Tests.** `TestOpenGapIsCompletedAfterACrash`, `TestLateWitnessIsAskedAfterACrashBeforeTheGapIsComplete`.

## Still open

An open gap is dropped if a snapshot covers its entries before a run has stored its completion, because the replay then omits them:
`TestKnownIssueOpenGapIsCompletedAfterASnapshot`. Snapshots would have to wait for the completion, or carry the gap. Neither has been tried.

Under a genesis permit, the gap is still stored afterwards. The marker overrides the permit, so a crash between it and the first entry would
give a new group a false loss report. This limit follows from reading `Node.storeOpenGap`, and has no test yet.
