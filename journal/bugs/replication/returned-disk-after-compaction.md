# A returned disk was not compared after a compaction

**Found by** a test of the limits of the [fingerprints](returned-disk-joins-logs.md).

**Symptom.** A rolled-back group had served, and had compacted its log through the end of a disk with its lost commits. When that disk was
put back, a snapshot overwrote it. At exactly the compaction index, its member served another state until the digests quarantined it.

**Cause.** Only entries identified a history, and a compaction deletes them.

**Fix.** From state-machine version 6, each term has an ID: a SHA-256 of the entropy of its first timed entry, cut to 8 bytes. The entropy
itself must stay in the group, because a shard derives secrets from it. Snapshots keep the last 1,024 terms with that entry's index.
In a survey, two members compare their IDs at the lower of their commit indexes. One history has one ID there, whatever the clocks show.

| A peer has another ID, and | The fenced member |
|---|---|
| It is unfenced, and a majority has another ID or that peer has a later loss epoch | Is quarantined, which keeps its files |
| Another peer is unfenced and shows no difference, or the member has a later loss epoch | Continues |
| Neither | Reports lost data, and takes part in no term |

The same IDs fix the [election of a disk with a later time](returned-disk-is-elected.md#slow-clocks), the
[outage after one restart](returned-disk-stops-group.md) and the [ignored witness](late-witness-slow-clock.md).

**Cost.** Up to 40 KiB in a snapshot, and about 11 bytes in a batch of replies. If every member is fenced when the disk returns, the
group now waits for the operator to discard one history. Before, two members with the latest log continued and quarantined the third,
but two returned disks on slow clocks look the same.

**Tests.** `TestDiskThatReturnsAfterACompactionIsQuarantined`, `TestFencedMembersWithTwoHistoriesWaitForTheOperator`,
`TestDiskFromBeforeAnAcceptanceStopsNoStartOfItsGroup`, `TestTermIDsAgreeWhileASnapshotIsInstalledAndReplayed`, `TestDiscardedTermStartsProveNothing`.

The IDs change the result of five earlier tests, which still run at version 5. `term_id_returned_disk_test.go` repeats them at version 6.

| Scenario | Version 5 | Version 6 |
|---|---|---|
| The disk returns as both peers restart | Quarantine | Every member waits for the operator |
| It has the same last position as one restarted peer, and the other is empty | Quarantine | Every member waits for the operator |
| It has a later time, and both peers run | Election, then quarantine | Quarantine before any Raft message |
| It has a later time, and every member reboots | Election, then a loss report | A loss report without an election |
| It has a later term, and both peers serve | A loss report | Quarantine, but only by the IDs of both peers |

The limit later rose from 1,024 to the 65,535 terms that the format can count, which is an election each hour for seven years, at 40 bytes each. `TestTermStartOutlastsThousandsOfElections`.

## Still open

Snapshots before version 6 hold no IDs, and their format is frozen. Later ones hold a bounded number. Without an ID, only times and
fingerprints are compared, as before: `TestKnownIssueRollbackIsDetectedWithoutTermIDs`. The [outage after one restart](returned-disk-stops-group.md)
and the [open gap that a snapshot covers](crash-loses-restart-gap.md) then remain too.

The IDs do not cover a disk's entries after its stored commit index, which a healthy member also has from a deposed leader.
