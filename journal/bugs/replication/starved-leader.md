# A starved leader kept its role for seconds

**Found** by `cervane scenario slow-client-site`.

**Symptom.** While the leaders' site ran for a tenth of the time, a ledger settled nothing for 2 to 3.5 s.

**Cause.** A transfer needed five rounds of a second. Each brief run of the leader also renewed its lease, and failed its followers' pre-votes.
A client's stream that never paused sent no probe, so it never learnt that its gateway was starved.

**Fix.** Leaders and the finder hand over after two stalls, followers do not renew the lease of a leader that has just stalled, and every stream probes.
[overloaded-roles.md](../../decisions/overloaded-roles.md#starvation) has the attempts and the costs.

**Tests.** `TestStarvedLeaderMovesWithinThreeStalls`, `TestFollowersReplaceALeaderThatResumesOnlyBriefly` and `TestBusyStreamLeavesAStarvedGateway`.
