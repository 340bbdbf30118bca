# `cluster status --wait` missed a live gateway

**Found** in the project's own records, once, on an overloaded machine.

**Symptom.** The command reported a running gateway as unreachable long before its timeout.

**Cause.** By the code: after the wait it polled once more for the table, and one late answer failed it. The wait also kept the addresses of its start. The original run was not reproduced.

**Fix.** It repeats the wait and the poll, with the present cluster file, until the table shows every node ready or the timeout ends.

**Cost** (from the code, not measured). Further polls within the timeout.

**Tests.** `TestStatusWaitOutlastsAMissedAnswer`.
