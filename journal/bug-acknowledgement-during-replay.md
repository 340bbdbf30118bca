# An old disk acknowledges entries that it lacks

**Found by** an independent test of the quarantine after an accepted loss. It lost a write in one of two runs.

**Symptom.** A follower returned with its longer log from before `cluster accept-loss`. The leader, cut off from the third member, confirmed a deposit alone and was killed. The other two elected a leader without it. Before voting records, they waited.

**Cause**, from reading. `detectReplacedCommit` compares only applied entries. During the replay, Raft acknowledges the old commit index.

**Open**, without a test. The leader should drop an acknowledgement beyond its log, and a fenced member should ignore appends until it has applied its commit index.
