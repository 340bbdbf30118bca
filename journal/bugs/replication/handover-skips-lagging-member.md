# The handover skips an old member with network latency

**Found** by an independent test of the [handover after an early restart](early-restart-during-upgrade.md). It is open.

**Symptom.** Two of three coordinators restarted on the new binary before the ledgers. The old one had 50 ms of added round-trip time, and clients
submitted 100 cycles a second. A new member kept the leadership for 30.1, 15.6, over 35 and 1.8 s, against 1.7 and 0.9 s without the latency.
The two runs refused 961 and 1,651 funded cycles with `DEADLINE_EXCEEDED` or `COORDINATOR_UNAVAILABLE`.

**Cause.** `HandOverToOlderPeer` requires a follower that has every committed entry at the instant of its call, once a second. The two new
members form the quorum, so under load the old one is nearly always behind.

**Attempt.** That test's build without the comparison took 1.0 s in both rounds and refused nothing, because Raft's transfer blocks proposals
until the target has caught up. It is not merged: it is untested with a member that is far behind, where each transfer would block proposals
for an election timeout.

**Test.** `TestKnownIssueLeadershipGoesToAnOlderPeerWithLatencyUnderLoad`.

## Resolution

The [explicit end of an upgrade](../../decisions/explicit-upgrade.md) removed the cause, with the handover and its tests.
