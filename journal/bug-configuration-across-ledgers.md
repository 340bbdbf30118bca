# ConfigureParticipant failed in part, and applied twice on an added ledger

**Found by** two independent tests of the API.

**Symptom.** With an ID that the member had used on one ledger, the call was `ID_CONFLICT` and changed the other ledgers. The
repetition of an old resumption lifted a later suspension on a ledger that had been added in between.

**Cause.** Each ledger decided alone, and an added ledger inherits the controls but no used IDs.

**Fix.** The gateway first looks the ID up on every ledger, and sends nothing if it conflicts. A ledger stores for how many
ledgers a change was made, and a repetition that all of those have seen goes to no others. If a ledger does not answer the
look-up within 1 s, the change goes ahead, so that a dead ledger cannot block a suspension; an error then names the ledgers
on which it has applied.

**Cost.** One more read for each call. IDs from before version 4 have no count, so their repetition still reaches an added
ledger.

**Tests.** `TestConflictingConfigurationChangesNoLedger` and `TestRepeatedConfigurationSkipsAddedLedger`.
