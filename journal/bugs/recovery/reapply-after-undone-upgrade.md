# No binary reapplied the loss report after an undone upgrade

**Found by** an independent test of the operator's procedures.

**Symptom.** Back up on 0.3.0, upgrade, cancel a partly settled debt, write the loss report with the new binary, and restore with 0.3.0.
The old binary refused the report's field `reapplication`. The new one advised "start all of its members", although all of them ran.

**Cause.** `pb.Reapplication` needs version 4. The message assumed that only a stopped member keeps a group below it, and the manual
did not say which binary runs which step.

**Fix.** The message names the earlier release and the upgrade that makes the report applicable. The manual has both procedures.
Reapplying without the field was rejected: it would keep a second write path for old nodes, on which a cancelled debt can be netted.

**Tests.** `TestReapplyNamesTheUpgradeOfAnEarlierRelease` and `TestWritesAfterAnUpgradeAreReappliedOnTheEarlierBackup`. Both procedures
also ran once with the binary of 0.3.0, on deposits, posts, a cancellation, a payment, a new member and a close. Balances and debts
equalled those before the restore, and the audit passed. A retry of the cancellation was a duplicate after the second upgrade,
and `ID_CONFLICT` on 0.3.0.
