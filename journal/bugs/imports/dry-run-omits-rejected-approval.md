# A dry run omitted a row whose approval was rejected

**Found by** an independent test of imports. No release has it.

**Symptom.** `obligation import --dry-run` exited with 0, and the import then listed the row.

**Cause.** The import had stopped resubmitting such a row, but `CheckObligations` still answered for a new attempt.

**Fix.** The check repeats the rejection of an otherwise valid attempt. The dry run ignores it under `--resubmit-rejected`.

**Cost.** A program that checks a resubmission must set its `attempt`.

**Test.** `testdata/operator/approval.txtar` of package `cli`.
