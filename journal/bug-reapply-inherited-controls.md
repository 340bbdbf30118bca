# A ledger that was added again inherited other controls

**Found by** an independent test of the operator's tools. Format 4 had it too.

**Symptom.** A member had no mandate on a ledger that was added after the backup, and later gave one on ledger 1 only. After
restore and `cluster reapply` it had a mandate on the added ledger, and `--pay-due` debited it there. Another member inherited a
lifted suspension from a lost ledger, and its confirmed post was rejected.

**Cause.** The loss report dropped the events of the inheritance. The second addition read the earlier ledgers' final controls.

**Fix.** `loss.json` has `inherited_controls` for each added ledger that was read completely. `reapply` reads the second
inheritance from the journal, and corrects each difference before the ledger's first write. No replicated rule changes.
It leaves out:

- a control that the ledger's own journal has changed, so that a repeated run undoes nothing;
- a less strict value, if an earlier ledger's journal has a restriction of that control that is not from the report, or has a gap.

Setting every account to the recorded values was rejected: it would lift a suspension that followed the restore.

**Cost.** The report makes one query for each inherited control. `reapply` reads the added ledger's journal, and those of the
earlier ledgers if it would lift a restriction. A restriction that is lifted between the restore and the second addition returns
on the added ledger. Like a line of the report, a correction overwrites a change that is made while the command runs.

**Test.** `TestReapplyRestoresInheritedControls`.

## Still open

`TestKnownIssueInheritedControlUndoesNoResumption` shows both undone changes, with the plan and a ledger's state machine. The first also
showed on a running cluster. Not tried: for the first, `planInheritance` can skip a stricter value if an earlier ledger has a change of that
control for all ledgers that is not from the report. The second needs a correction that the ledger applies only to a control that has not
changed since the inheritance.
