# Only a shard's leader knew of a ledger's commit

**Found** by a review of the [proof of an archive's copy](../../decisions/log-archive.md#still-open).

**Symptom.** A ledger reached its shard's leader, but no gateway or archive. Both lost their disks. The gateways vouched for the archive's older copy, and the ledger served it without a report, although the shard had logged what it had heard.

**Cause.** An outcome carries no position of a ledger, so the shard's followers were no witnesses.

**Fix.** From version 8, a shard's leader adds the last commit that it has witnessed of each group to every entry with requests. Each replica saves those like the commits of its own file, so a later loss epoch supersedes them.
A batch of notices now has a term, because a witness saves no commit without one.

Requiring the shards' replicas in the proof was rejected: a ledger that is destroyed together with one of them would need `accept-loss`.

**Cost.** About 30 bytes for each ledger in those entries, and one write to `/dev/shm` for each on a follower and for each batch of notices on the leader. The CPU time was not measured. Nothing waits.

**Test.** `TestShardsFollowersWitnessACommitThatOnlyTheirLeaderHasSeen`, in which the lost commits are idle entries.
