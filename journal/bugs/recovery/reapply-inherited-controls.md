# A ledger that was added again inherited other controls

**Found by** an independent test of the operator's tools. Format 4 had it too.

**Symptom.** A member had no mandate on a ledger that was added after the backup, and later gave one on ledger 1 only. After
restore and `cluster reapply` it had a mandate on the added ledger, and `--pay-due` debited it there. Another member inherited a
lifted suspension from a lost ledger, and its confirmed post was rejected.

**Cause.** The loss report dropped the events of the inheritance. The second addition read the earlier ledgers' final controls.

**Fix.** `loss.json` has `inherited_controls` for each added ledger that was read completely. `reapply` reads the second
inheritance from the journal, and corrects each difference before the ledger's first write.
It leaves out:

- a control that the ledger's own journal has changed, so that a repeated run undoes nothing;
- a less strict value, if an earlier ledger's journal has a restriction of that control that is not from the report, or has a gap.

Setting every account to the recorded values was rejected: it would lift a suspension that followed the restore.

**Cost.** The report makes one query for each inherited control. `reapply` reads the added ledger's journal, and those of the
earlier ledgers if a control differs.

**Test.** `TestReapplyRestoresInheritedControls`.

## A correction undid a later resumption

**Symptom.** A restriction that was lifted between the restore and the second addition, or while `reapply` ran, returned on the added ledger.

**Fix.** `reapply` also leaves out a stricter value if an earlier ledger has a change for all ledgers to the inherited value that is not from the report.
From version 6 on, an added ledger records which controls of an account have been set since the inheritance, and ignores a correction of those.

**Cost.** One used ID on an added ledger for each configured account. A correction that the ledger ignores is counted as applied. A line of the
ledger's file is a lost write, not a correction: as on any ledger, it overwrites a change that precedes its run.

**Tests.** `TestInheritedControlUndoesNoResumption` and `TestReapplyRestoresInheritedControls`.
