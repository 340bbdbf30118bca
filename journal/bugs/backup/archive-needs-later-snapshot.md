# The log archive waited for hours for a snapshot that no leader took

**Found by** an independent test of storage and replication.

**Symptom.** After a change of the leader during a refill, the archive refused the older snapshot for ever. After one flipped bit, no backup succeeded until the least busy ledger took its next snapshot.

**Cause.** A leader only offered the snapshot that it had. Each failed copy also asked all groups for yet another one.

**Fix.** The archive names the lowest index that helps, and the leader takes that snapshot. Damage is recorded by segment, so a repeated report asks for nothing more. The group shows as detached meanwhile, but keeps its lease, because its own records may be intact.

**Cost.** An idle group that holds back many segments now takes a snapshot too.

**Tests.** `TestNextLeaderCompletesAChainThatStartsAfterItsSnapshot`, `TestIdleGroupReplacesADamagedFileOfTheArchive`, `TestRepeatedReportOfDamageAsksForOneSnapshot`.
