# A replaced log archive deleted its successor's chunks

**Found by** an independent test of the operator's tools.

**Symptom.** A replaced archive that still reached the location deleted chunks that its successor had uploaded and not yet listed. The status was 0, and the restore failed.

**Cause.** It [believed in its cut](cut-off-archive.md), and pruned every chunk that no manifest listed.

**Fix.** It has no cut now, and writes nothing while its catalog stays the same. A pruning deletes only chunks that the copier knew before the seal, which covers an archive that is paused after it.
The first version still took new names from the listing that confirms a first manifest; the test found that.

**Cost.** An orphaned chunk can stay for one more pruning.

**Tests.** `TestArchiveThatIsCutOffStopsWriting`, `TestPruningKeepsAChunkThatHasAppearedSinceTheSeal`.
