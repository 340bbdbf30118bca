# A close's first journal read failed if the horizon advanced

**Found by** a review of the callers of `View.FindCursor`. A unit test shows it; no cluster has.

**Symptom.** A journal read without a start cursor, which builds a ledger's first statements, returned `CURSOR_EXPIRED`.
The closer does not retry that error. A first close stops the horizon until its seal, so by the code this affects a gateway that still
reads after another has sealed the day.

**Cause.** `readJournal` found the oldest cursor and read from it in two steps, and the horizon could pass it in between.

**Fix.** It uses `View.ReadFromCursor`, which starts again at the new horizon. A read from an explicit cursor still fails if that has expired.

**Cost.** One repeated page in that case.

**Test.** `TestJournalWithoutAStartFollowsTheHorizon`.
