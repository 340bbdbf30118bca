# A dry run did not count the rows that need an approval

**Found by** an independent test of the imports.

**Symptom.** `--dry-run` reported no pending row for a file whose import then left rows to a second operator.

**Cause.** `CheckObligations` ignored the approval threshold, although it promises the result of a new attempt.

**Fix.** An operator's otherwise valid new post gets `APPROVAL_PENDING` if it exceeds the threshold or is already stored, and the dry run counts it.
The exit status stays 0, so that a script which imports after a dry run still asks for the approvals.

**Cost** (from the code, not measured). A comparison with the threshold and the stored approvals for each checked row of an operator.

**Tests.** `TestOperatorsCheckConflictsWithAPendingPost`, `approval.txtar`.
