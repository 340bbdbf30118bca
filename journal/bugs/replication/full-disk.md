# A full disk ended a node, and nothing repaired it

**Found** in a review of the manual's stated limits.

**Symptom.** Writes were accepted until the disks ended. A node then exited and restarted twice a second, with no status. Its machine answered, so no spare replaced it. Quarantined and retired directories stayed for ever.

**Cause.** Nothing measured the free space, and every write error was fatal.

**Fix.**

| Part | Rule | Why |
|---|---|---|
| Refusal | A replica reports a [shortage](../../decisions/resource-shortage.md) below its reserve. Gateways refuse growth once no majority of its group answers and has space | Refusing for one replica would let one disk of a shard stop every ledger |
| Suspension | After `ENOSPC` or `EDQUOT`, the process stops its role, answers only for its status, and starts the role again when 64 MiB are free | Storage recovers as after a crash, so no write path had to become resumable |
| Retries | It also starts after 1 s, 2 s, 4 s and so on | Only a start deletes the files that were written after the last snapshot |
| Repair | After `repair_delay` with a full disk, a spare takes the machine's nodes that have stopped | The conditions are those for a dead machine, so a group whose disks all fill is left alone |
| Deletion | Data that was set aside goes after a day, or at once during a shortage, if every replica of its group has caught up and the group has never accepted a loss | It then has no commit that the group lacks |

A suspended node is no witness, because it has no watermarks. The operator's tools count it as down: `accept-loss` and `bootstrap` would take its status for that of an empty disk.

**Left to the operator,** because each may be the last copy of a confirmed write: a quarantine that the group contradicted or that a rebuild made, a log archive's quarantine or retired directory, any data of a group with an accepted loss,
and data from another cluster ID or without a mark of its origin.

The first version deleted a retired archive too. An independent test showed that this destroyed the last copy of the moved days, if the backup's location had lost them. `TestRetiredLogArchiveNeverExpires` guards that.

That test also showed that a daemon on the full disk could not store the new cluster state, and so never gave up its nodes or their data. It now keeps a file of 4 MiB, from which it takes that space.

**Rejected.** Blocking the failed write until space returns: a leader would hang instead of stopping, and a failed sync cannot be repeated. Moving the nodes with their data, as a drain does: that needs a node that is ready.

**Tests.** `TestClusterOutlastsFullDisks` runs machines on real file systems of 512 MiB, and is skipped without the right to mount. `TestNodeWithAFullDiskKeepsRunning`, `TestShortageStopsWritesOnlyIfItsGroupCouldNotServeWithoutTheShortNodes`,
`TestOnlyExpiredDataOfIntactGroupsIsDeleted`, `TestGroupThatMayNeedRetiredDataIsNotIntact` and `TestOnlyAnExpiredQuarantineOfDamagedFilesIsDeletedInAnIntactGroup`.

**Cost.** Up to 2 GiB of each disk, plus three times a replica's state, take no new debts. Each replica makes two `statfs` calls a second.

A later test showed that a full machine could not store its vote, and so blocked the repair of a dead one. The vote now uses the daemon's reserve file too, at no cost (`TestMachinesWhoseOwnDirectoriesAreFullVoteOnAChange`).

## Still open

- Replicas that share a disk each count only their own state in the reserve.
- A replica with room for its log but not for a snapshot restarts at each attempt, and is replaced only once the log has filled the disk.
