# A repeated import undid a cap and a rejection

**Found by** an independent test of the clients, and users' reports.

**Symptom.** Repeating `participant import` lifted a ledger's cap for seconds, in which a cycle took the funds. Repeating `obligation import` asked again for a rejected approval.

**Cause.** The row for all ledgers overwrote its exceptions. Every stored rejection got a new attempt.

**Fix.** That row names its exceptions in `excluded_ledgers`. Listing the other ledgers instead would keep the control from ledgers that are added later. A stored `PERMISSION_DENIED` gets a new attempt only with `--resubmit-rejected`.

**Cost** (from the code, not measured). A new field, which a gateway of 0.5.0 ignores.

**Test.** `TestMemberImportNeverLiftsAnException`, `approval.txtar`.
