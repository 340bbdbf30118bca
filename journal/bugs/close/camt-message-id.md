# Different camt.053 files had one `MsgId`

**Found by** an independent test of the statements.

**Symptom.** The file of one currency had the ID of the complete file, which an importer then rejects as a repetition.

**Cause.** The ID did not depend on the file's ledgers.

**Fix.** It covers the ledgers that the file leaves out.

**Test.** `TestCamtFilesOfDifferentLedgersHaveDifferentMessageIDs`.

## A day that is closed again

A review found that the ID had only the first cut-off, so a file kept it after a restore or an accepted loss had changed a later day, or another ledger. It now covers the last day's cut-off on each ledger of the file,
which every such change moves. A hash of the content would need every page before the first. A file that is downloaded again after the upgrade gets a new `MsgId` once; its statements and entries keep their IDs.
`TestCamtMessageIDFollowsEachLastCutOff`.
