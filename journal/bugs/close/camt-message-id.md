# Different camt.053 files had one `MsgId`

**Found by** an independent test of the statements.

**Symptom.** The file of one currency had the ID of the complete file, which an importer then rejects as a repetition.

**Cause.** The ID did not depend on the file's ledgers.

**Fix.** It covers the ledgers that the file leaves out.

**Test.** `TestCamtFilesOfDifferentLedgersHaveDifferentMessageIDs`.

## A day that is closed again

A review found that the ID had only the first cut-off, so a file kept it after a restore or an accepted loss had changed a later day, or another ledger. It now covers the last day's cut-off on each ledger of the file,
which every such change moves. A hash of the content would need every page before the first.
`TestCamtMessageIDFollowsEachLastCutOff`.

## A day that 0.5.0 has closed

An independent test of that fix found that the upgrade changed the ID of every closed day, so an importer would take a file twice. A cut-off now enters the ID only if its index has `has_exact_totals`,
which 0.5.0 never sets. A day that is closed again gets such an index. A file that leaves out a ledger still gets a new ID once, because its old one could be that of another file.

**Cost.** The first page of a camt.053 file reads the last day's indexes. `TestCamtFileOfAnEarlierReleasesDayKeepsItsMessageID`.
