# A voting record on a disk was rolled back with it

**Found by** an independent test of the replication. No release has this bug.

**Symptom.** A member's `/dev/shm` was a directory on its disk, like a container's volume. That disk was rolled back while a second member
lagged and the third was down, and a confirmed deposit was lost.

**Cause.** A [voting record](two-members-stop.md) was trusted on any file system. Its old copy has the same ID, so the peer confirmed it.

**Fix.** A node keeps a record only on a tmpfs.

**Cost.** Elsewhere, a restart waits for every member that is not excluded, as in earlier releases.

**Test.** `TestVotingRecordIsKeptOnlyOnATmpfs`.
