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

## A delay before the gateway

**Found by** the project's own review.

**Cause.** `RemoveMember` had no request ID, so an attempt that waited in a paused gateway's socket equalled a second removal.
A delayed `AddMember` or `AddMembers` undid a later removal in the same way.

**Fix.** These calls have an optional `request_id`, which the SDK sets once for all attempts. A call's last step records a hash of its
fields in the registry, which then skips a command that removes a name, or adds a removed one, with that hash.
Recording it together with the removal was rejected: an attempt can undo its removal or fail before it revokes the tokens, and the next must then apply.

**Cost.** A rule of version 5, and one more command for each call. A request without an ID still equals a new call, as does one before
version 5. The other administrative writes have an ID or a date, except `IssueToken`, which the SDK never repeats.

**Tests.** `TestRemovalThatIsDelayedBeforeItsGatewayUndoesNoLaterAddition`, `TestFinishedMemberCallUndoesNoLaterChange` and
`TestOnlyTheAttemptsOfOneCallShareAGeneratedRequestID`.

## A delay in the token list

**Found by** an independent test with a round trip of 0.6 s to shard 1. A slow attempt revoked tokens that were issued after another had succeeded.

**Cause.** The attempt checked that the name was still removed before it dated the revocation and listed the tokens, and ignored the call's key.

**Fix.** The check follows the list. It also reads the key, as does the check before the cutoff.

**Cost.** Two more reads for a removal with a request ID.

**Test.** `TestRemovalThatIsDelayedInItsTokenListEndsNoLaterToken`.
