# A repeated `account move` did not say "Already applied"

**Found by** an independent test of the clients. Its output was that of a new move.

**Cause.** `MoveFunds` returns a cycle, which had no such field.

**Fix.** `Cycle` has the optional fields `duplicate` and `resent`, which only `MoveFunds` sets.

**Cost** (from the code, not measured). Two optional fields.

**Tests.** `TestMoveIsReportedAsADuplicateAndHidesItsToken`.
