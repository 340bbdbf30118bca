# `reapply` rejected an operator's cancellation that 0.1.0 had logged

**Found by** an independent test of restores across upgrades.

**Symptom.** An operator cancelled a suspended member's debt on 0.1.0, after a backup. After the upgrade and a restore, `reapply` listed
the write as rejected with "is suspended", and the debt stayed open. A reduction had the same fault.

**Cause.** The loss report copied the event's operator, which format 1 never logged, so the ledger took the write for the debtor's.

**Fix.** A change of an obligation without a logged actor names the admin as its operator. The admin was already its actor.

**Cost.** Format 1 also accepted these writes from the suspended debtor, and its journal does not distinguish them. They were confirmed,
and are repeated too. The repeated events name the admin as the operator, also where a member made the change.

**Test.** `TestFormat1ChangeOfSuspendedDebtorIsReapplied`.
