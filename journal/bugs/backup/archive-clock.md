# One wrong clock made backups unrestorable, or deleted them

**Found by** an independent test of the operator's tools.

**Symptom.** After 3 s with the archive's clock a day ahead, every later state had a future time, which a restore refuses. A step of eight days deleted all older states. With the clock behind, `--time` included later writes.

**Cause.** Each record got the greater of the archive's wall clock and the preceding record's time.

**Fix.** Records get [the median of the groups' clocks and the archive's](../../decisions/backup-proofs.md#times). `backup status`, `backup verify` and `cluster backup` fail for a state that a restore on that machine would refuse.

**Cost.** Ten bytes in each request. An archive that 0.5.0 has already stamped with a future time keeps it until its disk is emptied, and its backup needs a new location.

**Tests.** `TestOneWrongClockDoesNotMoveTheArchivesTime`.
