# A repeated suspension skipped the ledger on which it had failed

**Found by** an independent test of [an earlier fix](configuration-across-ledgers.md), across an upgrade from release 0.3.0.

**Symptom.** A suspension failed on an added ledger, and the member was then resumed on ledger 1 alone. The suspension's repetition
succeeded, and the member could still pay on the added ledger.

**Cause.** `inferLedgerCount` took the added ledger's controls for those of a later change to all ledgers, after comparing them with one ledger.

**Fix.** They must equal those of every ledger that has the request ID.

**Cost.** If a change to all ledgers and then another to only some follow a request without a ledger count, its repetition applies on an added ledger.

**Test.** `TestUncountedRepetitionCompletesAnAddedLedgerAfterAChangeOfOneOtherLedger`.
