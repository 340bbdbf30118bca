# A finder without any shard kept another from netting

**Found by** an independent test of the finders' election, on real processes.

**Symptom.** Nothing was netted while shard 1 was down and the preferred finder reached no other shard. The same held for the
finder that was active when shard 1 failed.

**Cause.** [The election](no-finder-without-shard-1.md) did not know which shards a peer reaches.

**Fix.** A finder's status has `cannot_submit`, and the election ignores such a peer. An active finder without any shard
becomes a standby once it sees another active one. A shard counts only while its stream is heard, so a silent link does not.

**Cost.** `FinderStatus` has one more field. Two finders are active for up to one poll of 500 ms, which causes refusals only.

**Test.** `TestFinderWithoutAnyShardLeavesNettingToAnother`.
