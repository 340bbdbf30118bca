# A large import of rows that were refused earlier never ended

**Found by** an independent test of the command line.

**Symptom.** 800,000 rows of a member that had been suspended ended with "no row was answered for 30s", at every run.

**Cause.** A row's first rejection only schedules a new attempt, and did not count as an answer for the stall timer.

**Fix.** Every verdict resets the timer. It costs nothing.

**Test.** `TestFirstRejectionCountsAsAnAnswer`.
