# A mark outlived the move of its data directory

**Found by** an independent test of the fix for [two lost disks](two-disks-lost.md).

**Symptom.** Two members were moved to new data directories while the third was excluded. After its readmission they were started
from the former directories, skipped the third, and served without a deposit that it held.

**Cause.** The name of the mark included the data directory, so a member that had moved never removed its earlier mark.

**Fix.** The name depends only on the cluster, the node and its generation. The directory is inside the file, and a member removes
a mark of another directory when it starts.

**The rest.** A mark also went out of date if its member ran for a while with another `/dev/shm`, or as release 0.3.0. The
[voting record](two-members-stop.md) replaced it. A record counts only if a peer confirms that its member has run with no other,
and only in a group of version 5, which no build without records can serve.

That leaves two members that both return to a former machine, which has not rebooted and still has their former data directories,
or to a snapshot of a machine's memory, while the third is silent. Each is then in every bit as it once was, and in that earlier
state the two must serve. Only [witnesses](rollback-witnesses.md) can tell
(`TestKnownIssueTwoMembersFromMemoryImagesAwaitTheThird`).

**Tests.** `TestFormerDataDirectoriesDoNotSkipAReadmittedMember`, `TestOutdatedRecordSkipsNobody` and
`TestRecordsOfAnEarlierVersionSkipNobody`.
