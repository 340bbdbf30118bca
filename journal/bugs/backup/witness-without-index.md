# A rebuild lost confirmed writes while the group's time stood still

**Found by** an independent test of storage and replication.

**Symptom.** After the clocks had stepped back, a detached group confirmed a deposit and lost its disks. It rebuilt from the archive's older copy, and reported nothing.

**Cause.** A witness knew a commit by its term and time only, and all entries of that period had the same.

**Fix.** Replies, witness files, markers, voting records and surveys carry the index too, which orders the entries of one term and time. A late witness's last index of a term is compared with the start of the next.

**Cost.** A few bytes in each reply. The voting record has the index in its payload, so 0.5.0 still reads it. A stream's record and a watermark still witness only a time; the reply that confirms a write has all three.

**Tests.** `TestStaleArchiveIsNoticedWhileTheGroupsTimeStandsStill`, `TestLateWitnessShowsALostCommitByItsIndexAlone`, `TestRecordKeepsTheIndexOfItsCommitOnlyForItsTerm`.

## What failed

- Ordering by term and index before the time failed five tests of returned disks. Two histories can use one term, and the merged bound took the time of one and the index of the other.
- A time that rises with each entry was rejected: above 1,000 entries a second it would run ahead for good.
- The archive reported a commit to its witness once in 100 ms of group time, and so never while that stood still. Counting only its own time made it miss the first commits after an election, which a test of awaited hosts showed. It now uses either.
