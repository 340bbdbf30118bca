# One damaged day record stopped the copy of all later ones

**Found by** an independent test of the fixes to moved days.

**Symptom.** After a restore, `backup copy-days OLD` failed at the same record each time, and 11 of 11 intact days stayed unreadable.
`copy-days` without an argument and `cluster backup` had the same defect.

**Cause.** The first error canceled all other copies.

**Fix.** A copy skips a record that it cannot read, also within a day, and then fails with the count, the first ten errors and a remedy.
It still ends at once after a timeout, an unavailable archive or a failed write, because every other record would fail too.

**Cost.** Nothing measurable: a copy without errors makes the same calls. A source that refuses every read is asked once for each record.

**Tests.** `TestUnreadableDayRecordStopsNoCopyOfAnother`, `TestCheckOfEachMovedRecordContinuesAfterAnError`.
