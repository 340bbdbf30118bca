# Unrelated items of a batch got `APPROVAL_PENDING`

**Found by** an independent test of the clients.

**Symptom.** After an item that named the new member of a pending deposit, every later item of its ledger got that code, even the repetition of an applied one.

**Cause.** The gateway answered the item itself. It does not know which writes depend on it, so it held back all.

**Fix.** The gateway sends the item with that code as its rejection. A ledger of version 8 treats it like any write that depends on a pending one, and stores no verdict. An older ledger would store one, so the gateway still holds back its items.

**Cost** (from the code, not measured). Such an item now takes room in the log.

**Test.** `TestIndependentItemsDoNotWaitForTheMemberThatAnApprovalAdds`.
