# A rollback went unnoticed although some node knew of it

**Found** by comparing the fix for [two lost disks](two-disks-lost.md) with its proof.

**Symptom.** Every holder of a commit was rolled back, and the group served without it, although a node that knew better was running or
came back.

| Cause | Fix |
|---|---|
| The members' own machines kept nothing | The [voting record](two-members-stop.md) holds the time and term of the last commit, before any reply. A rollback without a reboot needs no witness |
| Only the next two ledgers were asked | Every node is asked |
| A shard was known only to the processes that it had replied to | Subscribers keep the time of their last record, and a shard's commands carry its time to the ledgers |
| A witness that was silent for 2 s was never asked again | It is asked each second until it answers, also after further restarts |
| A witness forgot its replies when it restarted, so a power cut of the whole cluster hid the rollback of a shard, or of the only ledger | It saves the term and time of each group's last reply, each second and when it stops |
| A witness whose process crashed forgot its last second | It also writes each new commit to a file in `/dev/shm`, before it passes the reply on |

By the time that a late witness answers, the group has later entries, so "no log reaches this time" shows nothing. But a member knows the two
consecutive entries around its restart, and no commit that survives has a time between theirs. A witness keeps the last time before each
gap in what it has heard, and reports the one before the restart. A lagging watcher's watermark can lie in that interval without a loss, so a
watermark counts only if its ledger logged it before the member started. A member with such evidence stores it and exits, and its peers
follow. `cluster accept-loss` ends that refusal too.

A saved commit must not fence a healthy group, because no restart would cure that. The file has a checksum, and the cluster's ID, which a
restore changes. After an accepted loss, a group's time can be earlier than a saved one, but its term is later. So a saved commit is
compared by term first, is kept apart from a member's other evidence, and a time without a term is not saved.

## What cannot be noticed

- Until a silent witness answers, the run equals one in which that node is dead and nothing was lost. The group must serve in that run, or one
  dead gateway would stop every restart. So it answers from the old state meanwhile.
- If every node that knew of the commit has lost it too, no node differs from a run without the commit.
  `TestKnownIssueRollbackWithoutARecordOrAWitnessIsNoticed` shows both.

The log archive [is now awaited](reboot-without-archive.md), so both need an archive that lacks the commit too.

## What is left short of that

A member keeps 16 unchecked starts, and a witness 1,024 gaps, because both must be bounded.
A process that has only asked a query is no witness. The times of records, and a shard's time on a
ledger, have no term and stay in memory. A witness whose machine crashes forgets its last second of replies: a sync of the disk would delay each reply.

## Cost

A start of a majority takes a handshake with every node, and 2 s more if any is silent. Ledgers that start together wait for each other to
load their state. A node that stays down is called once a second, and one that gets replies writes a small file as often. A late contradiction stops a group that has taken new writes, which a
restore then undoes. New fields in commands and in the witness service, which earlier builds ignore.

**Tests.** `TestRecordsRevealARollbackWithoutAnyWitness`, `TestEveryOtherNodeIsAWitness`,
`TestLeaderWitnessesTheTimeOfAGroupThatSendsCommands`, `TestSubscriberWitnessesTheTimeOfItsRecords`,
`TestLateWitnessStopsOnlyAGroupThatHasLostItsCommit`, `TestSavedCommitStopsOnlyAGroupThatHasLostIt`,
`TestWitnessFileKeepsTheLastReplyOfItsOwnCluster`, `TestWitnessFileKeepsTheLastReplyAcrossACrash`, and on real processes `TestRollbackIsNoticedByAWitnessThatReturnsLater` and
`TestRollbackIsNoticedAfterARestartOfEveryWitness`.
