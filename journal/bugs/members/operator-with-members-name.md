# An operator with a member's name got that member backed off

**Found by** an independent review of permissions.

**Symptom.** An operator's withdrawals for a member of the same name counted as that member's retractions.

**Cause.** The finder compared the actor's name, and not its role.

**Fix.** An operator's write is nobody's retraction.

**Cost.** None.

**Tests.** `TestOperatorWithMembersNameGetsNobodyBackedOff`.
