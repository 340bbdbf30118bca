# An import with `--disable-check id-format` posted its earlier rows again

**Found by** an independent test of imports. [The look-up of spellings](../../decisions/id-spellings.md) had caused it; no release has it.

**Symptom.** A file with the ID `="000301"` was imported, and then again with a new row that needed the flag. The ledger had `000301` and `="000301"`.

**Cause.** The flag also skipped the look-up that selects the stored ID.

**Fix.** The look-up always runs. The flag only gives a row that would be refused its own leading zeros.

**Cost.** A row that equals a stored debt in all but its leading zeros is a repetition even with the flag, unless the file has both.

**Test.** `testdata/client/import.txtar` of package `cli`.
