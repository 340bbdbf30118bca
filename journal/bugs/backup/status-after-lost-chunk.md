# The status was 0 for a backup that lacked a chunk

**Found by** an independent test of users' reports.

**Symptom.** One chunk was deleted from the bucket. Fifteen copies later, `backup status` exited with 0 and the restore failed.

**Cause.** The copier listed the chunks only once an hour.

**Fix.** `backup status` has the archive list them, and a missing one makes the next copy begin at once and store it again. The copier also lists them by itself, at an average of one page for each copy.

**Cost.** Each status reads the manifests and lists the chunks.

**Tests.** `TestStatusReportsADeletedChunkAndHasItStoredAgain`, `TestNextCopyStoresADeletedChunkAgain`.

## Still open

The status reads no chunk, so it misses one whose content is damaged: `TestKnownIssueStatusNoticesADamagedChunk`. Only a download of the whole state can tell, which is `backup verify`.
