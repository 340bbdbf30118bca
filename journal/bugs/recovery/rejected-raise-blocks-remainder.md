# One rejected raise blocked a remainder permanently

**Found** by an independent test of accepted losses and restores.

After a repeated raise had got `SUSPENDED`, each later raise got that code or `ID_CONFLICT`.

**Cause.** The raise posted `ID.rest` with attempt 0, whose rejection was stored. An amendment has no attempt number.

**Fix.** That post stores no rejection and ignores a stored one.

**Cost** (from the code, not measured). None is expected, because it applies only to a remainder after an accepted loss.

**Test.** `TestRejectedRaiseDoesNotBlockTheRemainder`.
