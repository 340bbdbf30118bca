# The status advised an `accept-loss --without` that was refused

**Found** by an independent test of growth and repair.

**Symptom.** After the replacement of one of two lost machines, the advice named the running successor too.

**Cause.** It listed every awaited replica, and a successor's predecessor is one.

**Fix.** The replica reports which awaited members are successors, and the advice omits them.

**Cost** (from the code, not measured). A replica's status names its successors.

**Tests.** `TestFenceAdvisesContinuingOnlyWithoutSilentReplicas`.
