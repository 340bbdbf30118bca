# A cut-off log archive gave a backup without confirmed writes

**Found by** an independent test of the operator's tools.

**Symptom.** While the only archive was cut off from the replicas, `cluster backup` and `backup status` exited with 0. A restore had the state from the start of the partition.

**Cause.** The archive ended leases only before an append. Without any request, every group stayed attached.

**Fix.** A seal first waits until each attached group has returned a token from after the call, or its lease has ended. See [the decision](../../decisions/backup-proofs.md).

**Cost.** A copy waits for the next renewals, and for one lease at most.

**Tests.** `TestBackupFailsWhileTheArchiveIsCutOff`, `TestLeaseIsConfirmedByALaterTokenOrEndsWithoutARequest`.
