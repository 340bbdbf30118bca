# Backup and restore across independent groups

## Problem

Each group can export a snapshot, but 15 snapshots are not one state. At 2,000 cycles/s over a thousand cycles are in
flight at any moment. If ledger 2's snapshot holds a leg as claimed and ledger 7's is 300 ms older and has no lock, the
restored cluster has paid one side of a cycle for good. The same holds for a shard whose snapshot precedes its REVEAL:
it would abort a cycle that a ledger has already paid. And even a consistent restore undoes later SETTLED cycles.

## Options for a consistent backup

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Order the snapshots | "A claim in any snapshot implies the locks in all" needs every ledger to be later than every other. |
| Snapshot everything at one wall-clock time | Correct only if clock error and scheduling delay stay under one commit (about 30 ms). A paused process breaks it silently. |
| Snapshots plus log tails up to a consistent cut | Needs causal marks on every message between groups, for one rare operation. |
| Repair split cycles at restore | Means writing claims and locks that no ledger decided. |
| **Pause new cycles, wait until no leg is open, capture, resume** | Costs a pause. |

With no open leg anywhere, every cycle is wholly before or wholly after the cut, whatever the order of the snapshots.
The pause ends at the first byte of the last export, not at the end of the transfer. The command checks afterwards that
no ledger was resumed or claimed a leg in between.

Measured on 49 machines at 2,000 cycles/s, 233 MiB: the pause was 2.16 s of the command's 2.8 s. 176 cycles were
refused with LEDGER_PAUSED, and the finder cleared the backlog in the next second (5,031 cycles). Latency reached 3.2 s.
A directly submitted cycle is refused during the pause, which is the price; holding it in the shard instead would avoid
that, and was not built.

## Ending the pause

The first version paused and resumed with the operator's own command. A backup that was killed, or whose terminal or
machine was lost, left every ledger paused; the next backup took that for an operator's pause and kept it. A backup also
undid a pause that an operator set while it ran.

| Option | Result |
|---|---|
| Handle SIGHUP too | Misses SIGKILL and power loss, and would defeat `nohup`. Not built. |
| A timer in the gateway | Gateways keep no state, so a restart loses it. Not built. |
| **A lease in the ledger's state** | Ends on the ledger's clock, whatever has failed. A pause without a lease takes precedence. |

The lease is in the snapshot, so a restored cluster would have resumed at once. The snapshot therefore names its
cluster, and a ledger of another cluster keeps the pause and drops the lease.

## Making the loss visible

- Restoring one ledger into the live cluster was the obvious feature, and is exactly the silent undo: the other ledgers
  keep their halves of later cycles. It does not exist. A restore creates a whole new cluster.
- A node file with a "seed from this snapshot if the disk is empty" key would have been the easiest way to ship data to
  separate machines. It was dropped because a group that later lost all its disks would silently return to the backup.
- The pause turned out to be useful twice: the snapshots hold `paused = true`, so a restored cluster settles nothing
  until an operator resumes it.
- `--previous` reads the surviving ledgers from the backup's cursor. On the run above it listed 854,398 legs, and the
  whole restore took 11 s.

`TestRestoreAccountsForEverySettledLeg` takes a backup under load, destroys a ledger, and checks that on each surviving
ledger the restored and the listed legs add up exactly to what clients were told, and that the restored ledgers agree.

## Cursors, payments and history after a restore

A restored log continued at the backup's index. A saved cursor was refused only while it lay beyond the end of the log,
and an idle log grows by several entries a second; after that it was accepted and skipped events.

| Option | Result |
|---|---|
| An epoch beside the cursor | Changes every client. Not built. |
| An epoch counter in the cursor's high bits | Two restores of one backup get the same epoch. Not built. |
| A random epoch in the high bits | Cursors no longer increase. Not built. |
| **Continue the log at an index derived from the time** | Cursors stay log indexes. Needs a right clock at the restore. |

The index counts 10 µs intervals since 2020. The first version counted Unix microseconds, which did not fit in the 47
bits that the cursor of a partial batch leaves. The history stores each skipped range, and later backups inherit them. A
restore rewrites only the snapshot's manifest. The audit finds its start by a binary search over cursors, and would have
taken a skipped range for expired history; the refusal therefore carries `backup_cursor`, which clients need as well.
The first cluster test hung, because the gateway turned that refusal into `UNAVAILABLE` and the SDK retried it forever.

A pause stops only cycles, so a lost withdrawal could be repeated on a restored ledger. Widening the pause would have
stopped transfers during every backup. The first log entry after a restore now suspends payments instead. Inferring the
restore from the snapshot's cluster ID was rejected: a cluster that 0.1.0 restored would replay its log with other
results. Resuming payments is a separate step, or cycles could spend funds before a lost withdrawal is entered again.

The first entry's horizon used to expire all history of an old backup. Horizons before the restore are now ignored,
which holds at most two retention periods on disk.

The loss report began at a cursor from before the snapshot, so it could count writes that the backup held. It now reads
the snapshot's own index. A ledger that is lost cannot be read; deriving its legs from the shards was not built.
