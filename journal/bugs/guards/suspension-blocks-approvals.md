# A restored ledger could neither store nor reject an approval

**Found by** a review of the design, and an independent test of the vault.

**Symptom.** `approval reject` got `PAYMENTS_SUSPENDED`. So did `bind` on a ledger with a threshold, although the recovery needs it before the ledger resumes.

**Cause.** The suspension preceded every rejection that was attached to a command, and approvals use that mechanism.

**Fix.** Only a gateway's rejection, which may rest on lost data, waits for the resumption. The approved write passes its own guards.

**Cost** (from the code, not measured). None is expected, because a guard applies to fewer commands.

**Test.** `TestSuspendedLedgerStoresAndRejectsApprovals`.
