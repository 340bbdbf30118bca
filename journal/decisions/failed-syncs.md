# Failed syncs, and fields that a snapshot drops

## Problem

Linux reports a writeback error to one call on a file, and marks the failed pages clean. They stay readable from the page
cache and are never written again. Two parts of the storage assumed otherwise, and a mock file system with that behaviour
showed both:

- A background `sync_file_range` took the report. The history recorded it, but a snapshot had already passed its check of the
  history; its `fsync` succeeded, and a manifest that named lost blocks replaced the good one.
- After a failed `fdatasync` of the log, the restart read the batch from the cache, synced nothing, and confirmed it. After a
  later power loss the log was corrupt (`valid_size=45, expected 1021`), and its entries had been acknowledged.

The earlier fault tests could not see either: their file system makes everything durable at the next successful sync.

## Options

| For the writeback | |
|---|---|
| Check the history's failure again before the rename | Still a race: the call can have taken the report and not yet returned. |
| A second descriptor for writebacks | Each descriptor gets its own report, but it doubles the open files and relies on kernel 4.13. |
| **A mutex and a sticky error in each file** | Chosen. A sync waits for a running writeback of the same file, which it would do in the kernel anyway. |

| For the log | |
|---|---|
| Drop the file's cached pages before recovery, or read with `O_DIRECT` | `FADV_DONTNEED` is a hint, and not every file system has direct I/O. |
| Leave a marker after a failed sync | It needs a write to the disk that has just failed. |
| **Write the last batch again, then sync** | Chosen. Only the last batch can be unsynced, so a restart costs one more write. |

The rejected options were not built. The test of the log fails each sync of a replica's life in turn.

## Damage reports

`EUCLEAN` was not damage, so a replica on a damaged ext4 or XFS directory restarted for ever. It and `EBADMSG` now mean damage in
writes too; `EIO` from a write may be transient and does not. Reading the code for more of the kind found a read of the
snapshot's state whose `EIO` was not converted, and an import whose local damage was blamed on the stream.

## Dropped fields

A ledger's snapshot lost `BusinessDate`, because the stored message of the terms had no such field. The test that restarts a
replica before each command compared snapshots, which both lacked it, and never set it. `snapshottest` needs no workload that
sets a field: it changes each one by reflection and requires a different snapshot, also after a restore. It found no second
field. Its first version saw only the first record of each slab chunk, and so reported three fields of queued legs wrongly.

## The simulation

It ran flushes and merges inside the call that started them, with buffers so large that no record block or writeback happened
between snapshots. They are now delayed events: about 68,000 in the default 60 seeds. 500 further seeds found no fault. A
checkpoint that does not wait for its flushes now fails 15 of the 60. A merge is still atomic there.
