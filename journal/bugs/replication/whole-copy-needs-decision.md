# A whole copy needs `accept-loss` after the loss of a gateway

**Found** when the gateways became part of the [proof of a copy](../../decisions/log-archive.md#a-partitioned-archive).

**Symptom.** A group loses most of its disks together with a gateway's, as with two of three machines. The archive has every write, but the group waits for `accept-loss`, and the audit then fails.

## Why no design fixes it

Let M be the lost machines. In run A they are destroyed at time t. In run B they are cut off at t, confirm a write through their gateway once the lease has ended, and are destroyed then.
Every survivor receives the same messages in both. So the survivors either serve the copy in both, which loses a confirmed write silently in B, or in neither.

Only the removal of run B helps, and M is a connected majority with a gateway, which must confirm without the archive.

| Option | Verdict |
|---|---|
| A gateway confirms a detached group's write once a majority of the machines knows of the detachment | M is that majority |
| The same, once the archive knows | A silent archive stops the group |
| A witness that has lost its file does not count | Tried. `TestKnownIssueWholeCopyNeedsNoDecisionAfterTheLossOfAGateway`, which is run A, passes. `TestLossOfAGatewayHidesNoWriteOfItsPartition`, which is run B, serves without the write |
| Gateways on machines of their own | Removes the usual trigger, and needs more machines |
