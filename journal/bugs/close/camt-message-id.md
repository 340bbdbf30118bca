# Different camt.053 files had one `MsgId`

**Found by** an independent test of the statements.

**Symptom.** The file of one currency had the ID of the complete file, which an importer then rejects as a repetition.

**Cause.** The ID did not depend on the file's ledgers.

**Fix.** It covers the ledgers that the file leaves out.

**Test.** `TestCamtFilesOfDifferentLedgersHaveDifferentMessageIDs`.

## A day that is closed again

A review found that the ID had only the first cut-off, so a file kept it after a restore or an accepted loss had changed a later day, or another ledger. It then covered the last day's cut-off on each ledger of the file,
which [not every such change moves](camt-ids-follow-cut-off.md).

## A day that 0.5.0 has closed

An independent test of that fix found that the upgrade changed the ID of every closed day, so an importer would take a file twice. Such a day now keeps its ID. A file that leaves out a ledger still gets a new ID once, because its old one could be that of another file.

**Cost.** The first page of a camt.053 file reads the last day's indexes. `TestCamtFileOfAnEarlierReleasesDayKeepsItsIDs`.
