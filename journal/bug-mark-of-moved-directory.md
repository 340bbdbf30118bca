# A mark outlived the move of its data directory

**Found by** an independent test of the fix for [two lost disks](bug-two-disks-lost.md).

**Symptom.** Two members were moved to new data directories while the third was excluded. After its readmission they were started
from the former directories, skipped the third, and served without a deposit that it held.

**Cause.** The name of the mark included the data directory, so a member that had moved never removed its earlier mark.

**Fix.** The name depends only on the cluster, the node and its generation. The directory is inside the file, and a member removes
a mark of another directory when it starts.

**What is left.** A mark also goes out of date if its member runs for a while with another `/dev/shm`, or as release 0.3.0. A loss
then takes that and a rollback on two members, and no witness.

**Test.** `TestFormerDataDirectoriesDoNotSkipAReadmittedMember`.
