# The status was 0 for a backup that lacked a chunk

**Found by** an independent test of users' reports.

**Symptom.** One chunk was deleted from the bucket. Fifteen copies later, `backup status` exited with 0 and the restore failed.

**Cause.** The copier listed the chunks only once an hour.

**Fix.** `backup status` has the archive list them, and a missing one makes the next copy begin at once and store it again. The copier also lists them by itself, at an average of one page for each copy.

**Cost.** Each status reads the manifests and lists the chunks.

**Tests.** `TestStatusReportsADeletedChunkAndHasItStoredAgain`, `TestNextCopyStoresADeletedChunkAgain`.

## A damaged chunk

The listing missed a chunk with another content. The archive now also downloads and authenticates those that a restore of the last state reads, and the next copy overwrites a damaged one.
It is not deleted, because the read may have been wrong. Remembering sizes and modification times would be cheaper, but misses the damage of a medium.

**Cost.** Each status downloads the archives' present snapshots and the segments after them.

**Test.** `TestStatusReportsADamagedChunkAndHasItStoredAgain`.
