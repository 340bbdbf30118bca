# Damage elsewhere kept a group from its intact copy

**Found by** an independent test of storage and replication.

**Symptom.** One flipped bit in another group's record prevented a rebuild. A corrupt last replica exited in a loop, although the archive had its whole log.

**Cause.** The reader stopped at the first corrupt frame of any group. The guard of the last copy counted only peers.

**Fix.** The reader continues at the next valid frame, and the hash chain shows whether it has skipped a record of its own. It takes a corrupt header from memory, and reports the damage. A corrupt replica is quarantined if the archive's copy is at least as late as its log.

**Cost** (from the code, not measured). A search for the next frame, only in a damaged file.

**Tests.** `TestDamagedRecordFailsOnlyTheCopyOfItsGroup`, `TestDamagedHeaderFailsNoCopy`, `TestCorruptLastReplicaIsQuarantinedOnlyIfTheArchiveHasItsLog`.
