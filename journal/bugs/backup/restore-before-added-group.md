# `restore --time` lost up to an interval before an added ledger

**Found by** an independent test of the operator's tools.

**Symptom.** A time just before `cluster add ledger` gave the state of the preceding copy.

**Cause.** The search required every group of the manifest's cluster file, also before that group existed.

**Fix.** An added group may be absent from a position if its first entries reached the archive before it had applied any. Absence alone would not do, because a group can run detached from its start.

**Cost** (from the code, not measured). None is expected, because only the choice of a restore's position changes.

**Tests.** `TestStateJustBeforeAnAddedLedgerIsRestored`.
