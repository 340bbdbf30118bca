# `node replace` blocked the upgrade from 0.2.0

## Found

An independent test of the upgrade replaced a node with the new binary. The nodes of 0.2.0 refused the new cluster file
for `fast_history`, so the successor stayed fenced.

## Cause

A saved file had every key, also the new ones at their defaults.

## Fix

The three keys that 0.2.0 lacks are written only if they differ from their defaults.

## Cost

None.

## Tests

`TestFileHasNewKeyOnlyIfItIsSet`.
