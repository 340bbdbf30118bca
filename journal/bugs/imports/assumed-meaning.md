# An import assumed that debts were due, and that a file was whole

**Found by** a review of the known issues.

**Symptom.** The proposed command ignored a column of due dates whose first invoice was overdue, and added `--due now`. A cut, a subtotal and a shifted row were imported.

**Cause.** The proposal read one value, and filled in what it did not know. Control totals were always optional.

**Fix.** The proposal reads the whole column, and otherwise has `--due WHEN`, which fails. A file [with a second reading](../../decisions/explicit-columns.md#damage-that-leaves-a-valid-file) needs a total.

**Cost.** Some valid files now need `--expect-total` or `--disable-check control-total`.

**Test.** `TestUnknownColumnOfDueDatesIsMarked`, `TestFaultThatLeavesAValidFileIsRefused`, `net.txtar`.
