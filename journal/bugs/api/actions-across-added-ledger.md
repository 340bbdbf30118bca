# The list of operators' actions repeated items after a ledger was added

**Found by** an independent test of the API's lists.

**Symptom.** A ledger was added between two pages, and the registry's actions began again.

**Cause.** The page token named the registry by its index after the ledgers, which the new ledger took.

**Fix.** It names the registry by an index above every ledger's.

**Cost.** None.

**Test.** `TestActionsContinueAcrossAddedLedger`.
