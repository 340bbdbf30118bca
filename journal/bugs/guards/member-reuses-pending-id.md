# A member could apply fields that had got `ID_CONFLICT`

**Found by** an independent test that checked a record of requests against the promises.

**Symptom.** While an operator's transfer awaited its approval, a reuse of its ID with other fields got `ID_CONFLICT`. The member then sent those fields, and they applied.
The operator's repetition succeeded, and the approved write failed.

**Cause.** Only operators' writes were compared with the pending ones.

**Fix.** From version 8 a member's write and its check are too. With the same fields it still applies at once, because a member needs no approval.

**Cost.** While a ledger has a pending approval, each member's write takes one more hash and look-up, as an operator's does. That was not measured.

**Test.** `TestMemberCannotReuseAnIDThatAwaitsAnApproval`.
