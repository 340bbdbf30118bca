# A repeated decision lost its write's error

**Found by** independent tests of the money rules and of the core.

**Symptom.** After `history_retention`, repeating the approval of a write that had failed returned a plain success. `approval approve` and `trade cancel` exited with 1 for a repetition that had succeeded.

**Cause.** The used ID kept only the decision's own verdict, and both commands took a missing record for a failure.

**Fix.** The used ID also keeps the code of the decided write. Both commands print "Already applied".

**Cost** (from the code, not measured). A result code in the record of a decided write's ID.

**Test.** `TestDecisionKeepsTheVerdictOfItsWriteAfterHistoryHasExpired`.
