# The repetition of a settled move got `ID_CONFLICT`

**Found by** an independent test that recorded clients' requests under faults. That answer tells a member to move the cash again. A reused ID also got `REFUSED` in a shard's outage, and `ID_CONFLICT` after it.

**Cause.** A submission's digest covers the provider and the operator, which each call selects anew. Only one of the shard's answers compared the request instead. `MoveFunds` also answered from the ID's cycle, and so bypassed the marker of each content.

**Fix.** A gateway marks and compares a requested move by `ComputeRequestDigest`, and `MatchesSubmission` ignores its provider. An expired record with another digest decides nothing until the shard has answered.
`MoveFunds` uses a found cycle only if that has the request, and otherwise submits it. No stored digest has changed, so the fix also covers the moves of release 0.5.0.

**Rejected.** By reasoning: a digest without the provider on the shard and the ledgers needs a new format, and leaves the stored IDs as they were.

**Cost.** While its shard is down, a request whose ID has left the history gets `UNAVAILABLE`, unless it selects the first provider again.

**Tests.** `TestRepeatedMoveMayHaveAnotherProvider`, `TestEachRequestOfAMoveKeepsItsRefusal`, `TestReusedRequestIDKeepsItsRefusal`.
