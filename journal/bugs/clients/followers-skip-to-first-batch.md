# With `FromTip`, three followers of the Go SDK skipped events

**Found by** a review of the fix for flat events and cycles.

**Symptom.** `FollowLedger`, `FollowParticipant` and the encoded followers started at a group's first batch, so they missed what happened after the call while it was unreachable.

**Cause.** They sent no `start_age_ms`, and `StreamLedgerEvents` had none.

**Fix.** Every follower opens its stream through `openAtStart`. The agent and the audit read the present state after the first batch, and so pass `StartAtFirstAnswer`, as does the benchmark of members.

**Cost.** A start from the tip waits for the group's next entry and searches its history. Such a participant's stream uses HTTP/2 until it is reopened, because the framed protocol has no response headers.

**Test.** `TestFollowersFromTheTipSkipNothingBeforeTheirFirstBatch`.
