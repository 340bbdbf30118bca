# A rejected approval of a trade came back with other terms

**Found by** an independent test of the core.

**Symptom.** An operator rejected its own pending trade, and posted the same trade ID with 10,000.00 instead of 1.10. The second operator approved the ID that it had reviewed, and the unreviewed terms settled.

**Cause.** The approval's ID was a hash of the parties and the trade's ID, but a rejection uses up only one set of terms.

**Fix.** The approval's ID covers the terms.

**Cost** (from the code, not measured). Other terms need their own approval.

**Test.** `TestTradeWithOtherTermsGetsAnotherApprovalID`.

A test of the fix found that a post which was pending at `finish-upgrade` then got a second approval. It keeps its first ID: `TestTradeKeepsItsApprovalAcrossTheUpgrade`.
