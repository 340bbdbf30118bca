# `cluster reapply` timed out on a slow ledger

## Found

An independent test of the restore tools used `commit_delay=4s`. The command failed with "no reply within the submit
timeout".

## Cause

The operator's tools waited 3 s for a command. The nodes add the ledger's commit delay to that.

## Fix

The tools add it too.

## Cost

None.

## Tests

`TestAdminCommandOutlastsLongCommitDelay`.
