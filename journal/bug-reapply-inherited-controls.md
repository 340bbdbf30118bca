# An added ledger gets other controls after a restore

**Found by** an independent test of the restore tools, on real processes.

**Symptom.** After `cluster reapply`, a ledger that was added since the backup has the other ledgers' final controls, so `--pay-due` can pay without a mandate.

**Cause**, from reading. The loss report drops the controls that the ledger first inherited.

**Open.** It has neither a fix nor a test yet.
