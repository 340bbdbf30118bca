# Two members' events had one ID

**Found by** a review against the Standard Webhooks specification.

**Symptom.** A receiver of two members' events that skipped repeated IDs dropped one of two invoices, both `1-18-0-0`.

**Cause.** An ID's event index counts only its member's events.

**Fix.** The ID ends with 64 bits of a digest of the member's name. An entry from before state-machine version 8 keeps its IDs: the ledger records its first entry of that version, and a gateway learns it with the tip.

**Rejected.** Changing every ID would book a redelivered event twice after the upgrade. Changing only the headers would leave the advice wrong for the body's `id`.

**Cost.** 17 bytes for each event. Until `finish-upgrade`, a batch may cost a shared read of the tip, and the old collisions continue.

**Test.** `TestFlatEventsOfTwoMembersHaveDifferentIDs`, `TestIDsKeepTheirForm` and `TestLedgerRemembersItsFirstEntryWithQualifiedEventIDs`.
