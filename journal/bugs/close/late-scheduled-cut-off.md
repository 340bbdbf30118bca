# A scheduled cut-off was 5 s late without a shard

## Found

An independent test of the close of day killed the shard shortly before the scheduled time. The payments of the next 5 s
fell in the closed day.

## Cause

One loop checked the schedule, queried the shards and built the statements, so the schedule waited for a query's
timeout, or for an earlier day's statements.

## Fix

A gateway runs `AdvanceCutOffs` and `AdvanceStatements` in separate loops.

## Cost

A gateway reads each ledger's days twice a second instead of once.

## Tests

`TestScheduledCutOffDoesNotWaitForShard`.
