# The audit passed a vault that was short, or that backed two ledgers

**Found by** an independent test of the vault and imports.

**Symptom.** A payment to another address than the ordered one passed, as did a vault whose attestors served a second cluster.

**Cause.** Events that the ledger had not applied were compared only in sum.

**Fix.** The audit compares each address's total, and the vault's last incarnation. `bind` refuses a vault with an incarnation, unless the ledger is suspended after a loss. Two clusters can still bind a vault before any attestor has run; the first start of the other's incarnation then suspends each.

**Cost.** With unapplied payments, the audit needs the log archive.

**Test.** `TestAuditChecksEventsThatTheLedgerHasNotApplied`, `TestVaultOfAnotherClusterIsNotBound`.
