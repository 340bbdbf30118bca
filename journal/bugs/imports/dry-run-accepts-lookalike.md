# A dry run counted the addition of a look-alike as applied

**Found by** an independent test of the operator's tools.

**Symptom.** `Acme` was removed after the backup, and `ACME` added. `cluster reapply` rejected the removal for an open debt, and so the addition.
Its dry run counted the addition as applied.

**Cause.** Only the rejections of removals were predicted.

**Fix.** The dry run compares each name's look-alike keys with those of the members that its removals leave.

**Cost.** It computes the keys of every member.

**Test.** `TestDryRunRejectsTheSameLookalikesAsTheRun`.
