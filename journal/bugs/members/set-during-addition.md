# `cluster set` during an incomplete addition made every restart fail

## Found

An independent test of the operator's tools interrupted `cluster add shard` and changed a setting. `cluster restart`
then timed out on the first gateway.

## Cause

The addition restarts the gateways before it stores the settings, and a gateway whose file has another unstored change
is not ready.

## Fix

It first stores the other changes, without the added nodes.

## Cost

None.

## Tests

`TestRestartCompletesAdditionWithChangedSetting`.
