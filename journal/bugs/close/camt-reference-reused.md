# A camt.053 reference named several entries

**Symptom.** `AcctSvcrRef` was the date, ledger, part and index. Different members shared references, and after a restore one
reference changed from a credit of 100.00 to a debit of 25.00. An importer skips a reference that it has seen.

**Fix.** The reference is 128 bits of a hash of the account and the booking: its time, kind, counterparty, amount, running balance and IDs.
`Stmt/Id` has a hash of the member and the cut-off.

| Rejected | Why |
|---|---|
| Adding the member and the cut-off to the position | An entry that survives a restore would get a new reference, and be imported twice. |
| The ledger's cursor | Stored statements lack it. |

**Cost.** A day that was downloaded from an earlier release has other references when it is downloaded again.

**Test.** `TestCamtReferenceNamesOneEntry`.
