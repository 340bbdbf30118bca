# A gateway that started during an outage never learnt new addresses

**Found** by an independent test of growth and repair.

**Symptom.** After every replica had moved or been replaced, a gateway or finder with a running process stayed unreachable.

**Cause.** It began to reload the cluster file only after a group had answered.

**Fix.** It reloads from its start.

**Cost** (from the code, not measured). None is expected, because the same reload begins earlier.

**Tests.** `TestGatewayThatStartsDuringAnOutageFollowsTheClusterFile`.
