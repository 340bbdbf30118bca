# Continuous backups, and the end of `reapply`

## Problem

A [backup](backup.md) paused new cycles until no leg was open, copied every snapshot in full, and so ran rarely. The loss of one
ledger rolled back all 14: one drill undid 45,470 settled cycles. The loss report and `reapply` repeated the lost commands against
another state. They had 3,400 lines and nine known losses or wrong answers, and each fix had added a case.

## Decisions

**The backup is a copy of the log archives.** A consistent cut of the arrival order equals a power loss, which the protocol
already survives, so nothing needs a pause. A restore replays each group from its snapshot to the cut.

**Chunks are named after their content.** A snapshot includes a week of history, which its successor mostly shares.

| Option | Why not |
|---|---|
| Upload each snapshot whole | It writes the whole history again for each 64 MiB of log, or each snapshot's size of it. |
| Chunks of a fixed size | The state precedes the history and changes its size, so every later boundary moves. |
| A rolling hash | The files are checksummed frames already, and a frame's checksum selects boundaries as well. |

`TestSnapshotIsCopiedIncrementally` changes one byte of a 48 MiB state, and requires the second copy to write at most a quarter.
Replicas merge their history separately, so a snapshot from a new leader shares less. That share was not measured.

**One manifest for each hour, replaced by each copy.** The first design kept one for each copy: 60,000 objects a week, all of
which the deletion of unused chunks has to read.

**The archive holds the whole key,** not only age's public half. It has the plain text anyway. It needs to read the manifests
to continue and to delete, and a secret recipient also authenticates the objects. The price is that the archive's host can read and
delete older backups; a bucket's versioning covers the deletion. A single backup includes its key, because a script that kept only
the directory would otherwise have kept something that nobody can read.

**One archive copies all, through the same calls as the operator's command.** Archives that copy themselves would need one
manifest each and a rule for joining them. At the peak, the log is a few megabytes a second.

**Several archives have no common arrival order.** Timestamps would rest on their clocks. Sealing one after the other is wrong,
because the later one holds entries that depend on what the earlier one confirmed after its seal. So each withholds its
confirmations from its seal until all have sealed, for at most 300 ms. That alone is still wrong if a lease expires meanwhile, and an
archive marks an expiry only before its next append. A barrier therefore counts only if the next append follows no such mark.

**`accept-loss` loads the backup itself.** With a separate command, an operator who forgot it would continue from an empty ledger.

**A cursor comes with its cluster's ID.** Two restores on slow clocks can issue the same cursors, and no margin prevents that. A
restored cluster file lists its ancestors with their last cursors. Any other cluster's cursor is refused with `backup_cursor=0`,
because the point where the histories part is unknown. The clock-based first index stays for clients that send no ID.

## What failed

- The copier first uploaded one file after the other. With segments of 32 KiB, a test's load outran it for ten minutes, since each
  copy had more files than the last. The chunks of all files now share eight uploads.
- The first test of barriers passed without them, because both seals were within one round of its load. It now delays the second.
- A restarted copier holds no segments. If every group saves a snapshot before its first copy, the period in between cannot be
  restored. The backup then starts a new manifest, and the states before and after stay whole.

## Cost

`cervane replay --cluster` of 40 s at 500 cycles/s, with 4 ledgers of 3 replicas and a backup to a directory. The cluster had 4
cores of a machine with a load average of 75 to 109. The runs alternated.

| Backup | p50 | p99 | The archive's CPU time |
|---|---|---|---|
| On | 842, 836, 836 ms | 1,458, 1,490, 1,464 ms | 3.6, 3.1, 3.5 s |
| Off | 827, 838, 832 ms | 1,457, 1,468, 1,458 ms | 2.5, 2.9, 2.7 s |

The archive held 24 MB and the backup 8 MB, in 19 objects. `backup verify` took 0.6 s, `cluster restore` 0.7 s and `cluster backup`
0.2 s. The standard profile at its peak, and a backup of gigabytes, were not measured.
