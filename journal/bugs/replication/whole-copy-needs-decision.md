# A whole copy needs `accept-loss` after the loss of a gateway

**Found** when the gateways became part of the [proof of a copy](../../decisions/log-archive.md#a-partitioned-archive).

**Symptom.** A group loses most of its disks together with a gateway's, as with two of three machines. The archive has every write, but the group waits for `accept-loss`, and the audit then fails.

## Why the survivors cannot decide

Let M be the lost machines. In run A they are destroyed at time t. In run B they are cut off at t, confirm a write through their gateway once the lease has ended, and are destroyed then.
Every survivor receives the same messages in both. So the survivors either serve the copy in both, which loses a confirmed write silently in B, or in neither.

Only the removal of run B helps, and M is a connected majority with a gateway, which in this design confirms without the archive.

| Option | Verdict |
|---|---|
| A gateway confirms a detached group's write once a majority of the machines knows of the detachment | M is that majority |
| The same, once the archive knows | A silent archive stops the group |
| A witness that has lost its file does not count | Tried. `TestKnownIssueWholeCopyNeedsNoDecisionAfterTheLossOfAGateway`, which is run A, passes. `TestLossOfAGatewayHidesNoWriteOfItsPartition`, which is run B, serves without the write |
| Gateways on machines of their own | Removes the usual trigger, and needs more machines |

## Still open

The argument needs M to confirm without anybody else. That was first listed as impossible to avoid, but it is a choice. The brief allows a refusal while a node is down, and does not put
gateways on the replicas' machines. On three machines, the second option above would refuse every new write while the archive's machine is down.

On four or more, the price is lower. A group could confirm while detached only once a third machine has stored the detachment. One crash then stops nothing, and run B no longer exists for two machines: the survivors know whether the group had detached.
The price is that two machines which are cut off from all others stop, although they are a connected majority of the group, as the manual promises today. Every surviving machine would also have to answer before the rebuild.
That was not built. It changes the lease, the proof of a copy and their model.
