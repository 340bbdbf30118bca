# A lagging leader kept its restarted peer fenced

**Found** by an independent test of slow followers.

**Symptom.** One follower had a backlog, and the leader died while the other follower's process restarted. The ledger committed nothing for 10 to 43 s.

**Cause.** The lagging replica had the longer log and was elected, but could propose nothing before it had applied its backlog. The restarted one had applied everything, and stayed fenced until a new entry.
A leader passed its role only to an unfenced peer.

**Fix.** A fenced replica that may campaign, and has applied an entry of the present term, reports its applied time and accepts a transfer. Its own first entry then lifts the fence, as after any election that it wins.
A peer that is still replaying reports nothing, so a cold start moves no leader.

**Cost.** Nothing measurable: one field in a fenced replica's answers. The test's outage was 1.0 s in one run.

**Test.** `TestLaggingLeaderPassesTheLeadershipToARestartedFollower`.
