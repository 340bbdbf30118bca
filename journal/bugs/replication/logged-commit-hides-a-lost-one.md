# A logged commit replaced a follower's evidence of a rollback

**Found by** an independent review of the witnesses. It was not reproduced on processes.

**Symptom.** A shard's follower knew a ledger's commit only from its log or its file. If the ledger lost that commit while the shard was silent, and a new leader logged a later one before the ledger asked again, the follower reported only the later one.

**Cause.** `loadCommits` kept one commit for each group.

**Fix.** The witness keeps the replaced commits, and also reports the last one before the group's restart. It has a term, so an accepted loss supersedes it.

**Cost.** Up to 1,024 commits for each ledger in the memory of a shard's replica. They reveal nothing if the ledger restarted with its clock behind the lost commit.

**Tests.** `TestLoggedCommitsHideNoEarlierOne` and `TestReplacedCommitOfALateWitnessShowsALoss`.

## After a restart of the witness

The replaced commits were only in the process's memory, so a restart before the ledger's next question lost the evidence. The witness's files now keep, for each group, the last four that a commit of another term or of no higher index has replaced.
`TestReplacedCommitOutlastsACrashAndAStop` shows it. The file in memory is written at each change, so it cannot hold all 1,024; the four add at most about 160 bytes for each ledger.

A ledger that uses the lost term again, and passes the lost index before its next commit is logged, leaves no such mark. Only the term IDs of the witnesses that it has answered show that loss after a restart.
