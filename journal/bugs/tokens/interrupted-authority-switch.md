# An interrupted switch of the authority let its removal cut nodes off

## Found

An independent test of the operator's tools killed `rotate --authority switch` after it had replaced the signer.
`remove` was accepted, and 8 of 13 nodes became unreachable.

## Cause

The step compared the loaded files with the written ones, and not their issuer with the signer.

## Fix

`remove` is refused unless the signer has issued every node's certificate. A plain `cluster rotate` completes the
switch.

## Cost

None.

## Tests

`TestAuthorityRemovalWaitsForInterruptedSwitch`.
