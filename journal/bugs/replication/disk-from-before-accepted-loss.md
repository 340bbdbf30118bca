# A disk from before an accepted loss never caught up

**Found by** an independent test of the replication.

**Symptom.** After `cluster accept-loss`, a member got its earlier disk back, and stayed fenced.

**Cause.** Raft never replaces a committed entry. It answers an append below its commit index without comparing the entries.

**Fix.** A member whose leader's log contradicts its last commit quarantines its files, and catches up as if wiped.
A first fix compared no snapshot, and [only applied entries](acknowledgement-during-replay.md).

**Cost.** None.

**Tests.** `TestDiskFromBeforeAnAcceptedLossIsQuarantined`, `TestSnapshotRevealsADiskFromBeforeAnAcceptedLoss`.
