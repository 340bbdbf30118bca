# A rebooted group served old disks while its archive was silent

**Found** by a review of the argument that [this cannot be noticed](rollback-witnesses.md#what-cannot-be-noticed).

**Symptom.** Every replica rebooted with an old disk, and the log archive stayed silent for over 10 s. The group served without confirmed writes. If a client wrote then, the archive's history was given up.
In a group of five, two old disks and one silent replica had the same effect, and no witness was asked if the other two kept running.

**Cause.** The wait for the archive had a timeout, so that no start would depend on it.

**Fix.** A rebooted replica does not complete its survey without the archive's answer, if it forms a majority with the replicas that are silent or have not verified their logs. A restart of its process ended the old wait, because
it then had a voting record; the record must now name a log. The survey still reports a loss or an awaited replica meanwhile, and an accepted loss ends the wait.

**Cost.** The reboot of a majority while the archive is down stops the group until the archive is started or replaced. That takes two faults, such as a power cut that the archive's machine does not survive. No controller replaces it then; `TestKnownIssueRebootedGroupResumesWithoutItsArchive` shows that.
Restarts of processes, the reboot of a minority, sealed records and a running group do not wait.

**Tests.** `TestRebootedMajorityAwaitsItsArchive`, `TestOneRebootAwaitsNoArchive`, `TestGroupOfFiveWithTwoOldDisksAwaitsItsArchive`, and on real processes `TestRebootedGroupWaitsForALateArchive` and
`TestRebootedGroupsResumeAfterTheReplacementOfALostArchive`.

## Still open

An archive that was detached, rolled back or replaced answers without the commit. Only the other witnesses then have it, and awaiting each of them would let any dead gateway stop every start.

### Is there a safe way on without the archive?

| Way | Verdict |
|---|---|
| A timeout, or a controller that replaces the archive | The old bug: an empty archive answers without the commit |
| The gateways' files, after a power cut | Unsafe. A power cut beside a dead archive, and the return of every machine to an earlier disk beside a silent one, give the running nodes the same disks and messages |
| Every other witness answers, and none has rebooted since the group's last entry | Safe, because a commit is recorded before a node acts on it. But the machines that have rebooted with the group also run other groups' replicas, and often a gateway, so it would hardly ever apply. Not built |
| A second archive for the group | Raises the number of faults, and adds a copy to each commit. Not built |
