# A disk from before an accepted loss never caught up

**Found by** an independent test of the replication.

**Symptom.** After `cluster accept-loss`, a member got its earlier disk back, and stayed fenced.

**Cause.** Raft never replaces a committed entry. It answers an append below its commit index without comparing the entries.

**Fix.** A fenced member that receives a later term at an index that it has applied quarantines its files, and catches up as if wiped.
The check covers appends. A snapshot below the member's commit index is not compared.

**Cost.** None.

**Test.** `TestDiskFromBeforeAnAcceptedLossIsQuarantined`.
