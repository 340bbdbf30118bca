# Two commands at once lost a change of the cluster file

## Found

A review of the code. Of two `cluster add ledger` that were then started together, one replaced the other's files, and the other waited for
a node that never started.

## Cause

`cluster add`, `cluster set` and `node replace` each read the cluster file at their start, and later saved all of it.

## Fix

Each saves under a lock on the directory, and only if the file is still the one that it has read. Otherwise it fails and changes nothing.

## Cost

None.

## Tests

`TestConcurrentCommandsLoseNoChangeOfClusterFile`.
