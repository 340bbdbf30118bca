# Finders that restarted without shard 1 netted nothing

**Found by** an independent test of a cluster with two shards.

**Cause.** The lease is in shard 1. An active finder keeps its role while that shard is silent, but no finder could gain it.

**Fix.** After 3 s without an answer, a finder asks its peers for their status (`node/finder_election.go`). If none is active and
another shard has a leader, the one that hears the most ledgers, or has the lowest number, becomes active. It stops when it sees
another active finder, or when shard 1 answers.

**Cost.** A finder that reaches neither shard 1 nor the active finder becomes a second active one, which causes refusals only.

**Test.** `TestFindersThatRestartWithoutShard1NetOnAnotherShard`.
