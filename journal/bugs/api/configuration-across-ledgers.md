# ConfigureParticipant failed in part, and applied twice on an added ledger

**Found by** two independent tests of the API.

**Symptom.** With an ID that the member had used on one ledger, the call was `ID_CONFLICT` and changed the other ledgers. The
repetition of an old resumption lifted a later suspension on a ledger that had been added in between.

**Cause.** Each ledger decided alone, and an added ledger inherits the controls but no used IDs.

**Fix.** The gateway first looks the ID up on every ledger, and sends nothing if it conflicts. A ledger stores for how many
ledgers a change was made, and a repetition that all of those have seen goes to no others. If a ledger does not answer the
look-up within 1 s, the change goes ahead, so that a dead ledger cannot block a suspension; an error then names the ledgers
on which it has applied.

**Cost.** One more read for each call.

**Tests.** `TestConflictingConfigurationChangesNoLedger` and `TestRepeatedConfigurationSkipsAddedLedger`.

## IDs without a count

**Found by** a review of that fix. An ID from before version 4 has no count, so its repetition still lifted an inherited suspension.

**Fix.** The look-up also returns the account. Such a repetition skips the last added ledgers whose controls differ from the request
and equal those of every ledger that has the ID. They already have the result of the later change.

**Left.** The repetition applies on an added ledger whose controls differ from one of those. In E1, a
resumption failed on ledger 2, and its repetition must complete it. In E2, ledger 2 was added afterwards, and the member was then
suspended there. Both have the same controls and the same record of the ID, so a rule that skips ledger 2 in E2 confirms in E1 a change
that it has not made. Version 3 stored neither the count nor the cursor at which a ledger was announced.

**Later fix.** That proof assumed that the repetition must succeed. It is now refused in both cases, changes nothing, and names the ledger. The
operator completes E1 with one more call that names it.

**Tests.** `configuration_test.go` in `internal/server/gateway/controls`, with E1 in the first test and E2 in the second.

## A look-up without an answer

**Found by** an independent review of the journal, which paused the initial ledgers for 1.5 s. A repeated resumption lifted a later
suspension on an added ledger, and the member moved money there.

**Cause.** No answer had the count, so the ID counted as new.

**Fix.** With added ledgers, a change for all ledgers needs an answer with the count, or one from an initial ledger. A used ID without a
count also needs the answer of every added ledger. Otherwise the gateway repeats the look-up with a read's full timeout, and then
answers `UNAVAILABLE` and sends nothing.

**Cost.** While no initial ledger answers the look-up, a suspension reaches an added ledger only if the call names it. Exempting
suspensions would let a repeated one undo a later resumption.

**Test.** `TestRepetitionWithoutInitialLedgersChangesNoAddedLedger`.
