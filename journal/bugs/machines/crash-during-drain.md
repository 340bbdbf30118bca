# One crash during a drain stopped every group

**Found** by an independent test of the operator's tools.

**Symptom.** A machine crashed just after a drain had switched the replicas of another. Every moved replica awaited it, and no repair could start.

**Cause.** The voting record stayed in the source's memory, so each move was a reboot to the group, and a drain moves all groups at once.

**Fix.** The record moves with the final copy, and a shutdown seals it on the disk. [The decision](../../decisions/sealed-records.md) has the options, the cost and the limits.

**Tests.** `TestMovedReplicaResumesWithoutAPeerThatHasJustCrashed`, `TestMachineRebootsAfterAShutdownWhileAnotherIsDown`.
