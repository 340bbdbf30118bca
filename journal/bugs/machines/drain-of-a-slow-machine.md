# A drain never moved a replica off a slow machine

**Found** by an independent test of drains.

**Symptom.** With 4 s for each sync, a machine's replicas were not ready, and `node drain` waited for them for ever. `node replace` refused them, because they answered.

**Cause.** The last step of a move required the moving node to be ready, as well as its peers.

**Fix.** The node only has to answer. A successor must still have caught up, so that its replacement can be withdrawn.

**Cost.** Nothing measurable: the condition changes only for a node that its group is not counting on for reads or leadership.

**Test.** `TestMovePhases`.
