# Different camt.053 files had one `MsgId`

**Found by** an independent test of the statements.

**Symptom.** The file of one currency had the ID of the complete file, which an importer then rejects as a repetition.

**Cause.** The ID did not depend on the file's ledgers.

**Fix.** It covers the ledgers that the file leaves out. A complete file keeps its ID.

**Test.** `TestCamtFilesOfDifferentLedgersHaveDifferentMessageIDs`.
