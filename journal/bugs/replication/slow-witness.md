# A witness that was still starting missed a rollback

**Found by** an independent test of the fix for [two lost disks](two-disks-lost.md).

**Symptom.** Every node started at once, and ledger 1 had been rolled back. Ledger 2 had a later watermark on all its disks, and a
million debts in its log. Ledger 1 served the old balance.

**Cause.** A witness replayed for a second, and then gave the watermark that it had reached as its answer. One that was still
loading its snapshot counted as silent.

**Fix.** A witness says that it is replaying, and is asked again. A silent one is asked again while its `/readyz` says that it is
starting. The wait ends once a majority of that ledger has answered, or after a minute.

**Cost.** When ledgers start together, each waits for the next two to load their state. A witness whose metrics address is closed to
its peers is not awaited while it loads its snapshot.

**Test.** `TestRollbackIsNoticedByAWitnessThatStartsSlowly`.
