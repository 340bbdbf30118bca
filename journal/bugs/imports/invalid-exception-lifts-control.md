# An invalid row lifted a ledger's cap

**Found by** an independent test of the clients.

**Symptom.** A repeated `participant import` refused the row for one ledger, and applied the row for all ledgers there. That lifted the cap and granted the mandate.

**Cause.** Only valid rows counted as exceptions.

**Fix.** A row for all ledgers sets no control if an invalid row for one ledger has its name or a look-alike. An invalid row whose name is unknown counts for every member. Excluding just that ledger would not do, as the ledger cell may be the invalid one.

**Cost** (from the code, not measured). In a file with a `ledger` column, one row with misaligned cells holds back every row for all ledgers. The members are still added.

**Test.** `member_controls.txtar`.
