# A logged commit replaced a follower's evidence of a rollback

**Found by** an independent review of the witnesses. It was not reproduced on processes.

**Symptom.** A shard's follower knew a ledger's commit only from its log or its file. If the ledger lost that commit while the shard was silent, and a new leader logged a later one before the ledger asked again, the follower reported only the later one.

**Cause.** `loadCommits` kept one commit for each group.

**Fix.** The witness keeps the replaced commits, and also reports the last one before the group's restart. It has a term, so an accepted loss supersedes it.

**Cost.** Up to 1,024 commits for each ledger in the memory of a shard's replica. Like a witness's other history, they do not outlast its process, and reveal nothing if the ledger restarted with its clock behind the lost commit.

**Tests.** `TestLoggedCommitsHideNoEarlierOne` and `TestReplacedCommitOfALateWitnessShowsALoss`.
