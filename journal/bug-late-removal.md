# A delayed removal undid a confirmed addition

**Found by** an independent test of an earlier fix. A removal waited behind a cut link while the operator repeated it and added the member again. It then applied.

**Cause.** `remove_member` was unconditional.

**Fix.** It names the removal sequence that its sender has read, and is refused if the name has been removed and added since.

**Cost.** A rule of version 5, and one more read for each removal.

**Test.** The end of `TestAdditionUndoesOnlyTheRemovalsThatItsSenderKnew`.

## A delay before the read

**Found by** an independent test of that fix, with a partition of 4 s during the first check of the member's funds.

**Cause.** The sequence was read after that check, and so included the repeated removal.

**Fix.** The read is the call's first step. `TestRemovalThatIsDelayedInItsFirstCheckUndoesNoLaterAddition` shows it.

**Left.** `RemoveMember` has no request ID, so an attempt that is delayed before its gateway starts it looks like a new call.
Its bytes equal those of a second removal, which must apply, so neither the gateway nor the registry can refuse it. A fix needs a new
request field and a replicated record of its values, and would not cover existing clients.
`TestKnownIssueRemovalThatIsDelayedBeforeItsGatewayUndoesNoLaterAddition` shows it. `AddMember` restores the member, but not its tokens.
