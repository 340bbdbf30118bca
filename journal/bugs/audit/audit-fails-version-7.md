# After the upgrade, the audit failed a correct history of release 0.5.0

**Found by** an independent test of the upgrade. A random load had 57 violations.

**Cause.** The new checks of the order of urgent debts, of missed deadlines and of disputed value dates also applied to entries of version 7, which did not have those rules.

**Fix.** A ledger's status names its first entry of version 8, and the three checks start there. An audit that runs across `finish-upgrade` leaves them out until its next start.

**Cost** (from the code, not measured). Entries of version 7 go without the three checks.

**Test.** `TestEntriesOfVersion7NeedNoMissedDeadline`.
