# The console's questions did not say what a write does

**Found by** an independent test of the console.

**Symptom.** An approval's dialog named no party, and showed an amendment's old total. A payment in full read 3,000.00 and paid 2,500.00. A consent did not say that it allowed a cancellation, nor Cancel that a matched trade keeps settling. A repeated post of a closed trade was green, and a closed trade could not be found. U+202E in an ID reversed a message.

**Cause.** One template served every kind of approval, and the ledger did not record what a payment in full had paid. Text was escaped against markup, but not against bidirectional controls.

**Fix.** `approvals.js` has a sentence for each kind. From `VersionActionDetails` on, the details have `in_full` and `paid_amount`. A consent asks first. Closed trades are read by their key. `dom.js` escapes bidirectional controls.

**Cost.** One `ListMembers` call for each listed deposit.

**Test.** `TestApprovalSaysWhatItApproves`, `TestApprovalOfAPaymentInFullHasThePaidAmount`, `TestConsentSaysWhatMayBeWrittenOff`, `TestTradeResultsAndLayout`.
