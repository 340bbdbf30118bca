# Damage in cold history showed only when it was read

**Found** in a review of the manual's stated limits.

**Symptom.** Old records and closed days can stay unread for years. Each replica could therefore lose another part of them unnoticed, until none had a whole copy.

**Cause.** Checksums were verified only by reads, merges and exports.

**Fix.** Each replica reads its snapshot's files in a random order, with pauses that add up to a day, at up to 8 MiB/s. It begins an hour after its start. Damage leads to the usual quarantine, but only while every peer serves:
nobody has needed those bytes yet, so a group of one, or one with a replica down, only logs it.

**Rejected.** Exporting the snapshot to nowhere would keep every replaced file on the disk for the whole pass. Evicting each file from the page cache first would also evict the pages that queries use.

**Cost.** Up to 8 MiB/s of reads for each replica, and the checksums. It was not measured; no benchmark runs for an hour. A pass over 700 GB takes two days.

**Test.** `TestScrubReplacesDamagedFilesOnceEveryPeerServes`.

## The log archive

A [log archive](../../decisions/archive-store.md) runs the same loop over the segments and snapshots that a chain needs. Damage has the effect that a backup's read already had:
each group that needs the file sends a new snapshot. The scrub opens no checkpoint, because that would keep every later segment for the hours that a large snapshot takes. It ignores an error if the file has been superseded meanwhile.

With the period patched to 3 s, a real archive found four overwritten bytes, and had replaced that segment within 20 s.
An independent test with a period of 48 ms showed that the first version reported a segment as missing while it was being created. The list of files now waits for the flush in progress.

**Cost.** Up to 8 MiB/s of reads for each archive, which was not measured.

**Tests.** `TestScrubFindsADamagedSnapshotOfTheArchive`, `TestVerifyFileReportsADamagedSegmentUntilItIsReplaced`, `TestVerifyFileReportsNoSegmentThatIsBeingCreated`.
