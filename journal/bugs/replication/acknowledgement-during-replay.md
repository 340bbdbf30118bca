# An old disk acknowledged entries that it lacked

**Found by** an independent test of the quarantine after an accepted loss. It lost a write in one of two runs.

**Symptom.** A follower returned with its longer log from before `cluster accept-loss`. The leader, cut off from the third member, confirmed a deposit alone and was killed. The other two elected a leader without it.

**Cause.** Raft answers an append or a snapshot below its commit index with that index, and compares nothing. `detectReplacedCommit` compared only applied entries, so it missed the commits that were still being replayed.

**Fix.** Every member compares each append and snapshot of a current leader with its last committed entry, before Raft sees the message, and quarantines its files if they contradict each other. A restarted member forces a new term. The first probe of that term carries an entry of it, so no acknowledgement that could count for a commit precedes the comparison. A leader also drops an acknowledgement beyond its log.

The same kind needed no accepted loss. A follower with a stalled disk knew a commit that was only in its memory, and left it out of its answer to a survey. Two rolled-back peers then elected a leader without it. The answer now covers the commit index.

**Cost.** None.

**Tests.** `TestReplayingMemberAcknowledgesNoReplacedCommit`, `TestMemberComparesEachLeadersLogWithItsCommit`, `TestLeaderDropsAnAcknowledgementBeyondItsLog`, `TestSurveyRequiresACommitThatIsOnlyInMemory`.
