# A member that could send but not receive stayed in its group

**Found by** an independent test of the storage.

**Symptom.** A member behind an inbound firewall rule was never excluded, so a later restart of another member stopped the group.
A leader in that state was replaced after about 2 s, not 640 ms.

**Cause.** Any message counted as contact, also the member's own questions and pre-votes, whereas a survey needs an answer. And such
a leader's heartbeats kept its followers from campaigning until Raft's quorum check made it step down.

**Fix.** Questions and vote requests no longer count as contact. They only make the receiver ask sooner, so that a readmission is
not delayed. A leader that has heard no quorum for five ticks tells its most complete follower to campaign.

**Cost.** A stall of a majority of the followers for 500 ms causes an election. Before, it took 1 to 2 s.

**Tests.** `TestMemberThatReceivesNothingIsExcluded` and `TestLeaderThatReceivesNothingIsReplacedInTime`.
