# Failed snapshot transfers were repeated at once

**Found by** an independent reading of the code.

**Symptom.** A transfer that kept failing, as on a full disk, began again with the next heartbeat. The receiver frees a large partial copy in
the background, so the copies could accumulate.

**Cause.** The sender reported the failure to Raft at once, and Raft has no back-off.

**Fix.** The report waits for 200 ms, doubling to 30 s, until a transfer succeeds. A new term ends the wait, so a restarted receiver is not delayed.

**Cost.** A member whose disk is repaired while it runs waits up to 30 s.

**Test.** `TestFailedSnapshotTransfersBackOff`.
