# One archive that was down stopped the backup of all groups

**Found by** an independent test of the operator's tools.

**Symptom.** With two archives and the second one paused, nothing was copied for 40 intervals.

**Cause.** One failed seal failed the whole copy.

**Fix.** The copy then has the archives that answer within 5 s, in a manifest without a cut.

**Cost** (from the code, not measured). Each copy waits 5 s for an archive that is down.

**Tests.** `TestArchiveThatIsDownEndsTheCutsButNotTheCopies`.
