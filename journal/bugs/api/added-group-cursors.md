# A group that was added after a restore accepted the cursors of its predecessor

## Found

An independent test of the restore tools followed a ledger that was added after the backup. After the restore and its
second addition, the old cursor was accepted, and the stream skipped a deposit. Another test showed the same for a
shard.

## Cause

Only the backup's groups start at an index that is derived from the time. An added one started at index 1.

## Fix

In a restored cluster, `cluster add` writes such an index into the genesis permits. Each member takes a snapshot of its
genesis at index 1, and moves it to that index as a restore does, so the cursors in between are refused with
`backup_cursor` 1. The ledger's payments are not suspended, because it has no past.

## Cost

A genesis permit may have content. The operator's directory must still have its `restored-from.json`.

## Tests

`TestLedgerAddedAfterRestoreRefusesEarlierCursor`.
