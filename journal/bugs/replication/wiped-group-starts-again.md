# A wiped group started from genesis

**Found** in the project's own records, and shown on real processes by an independent test of the storage.

**Symptom.** After the loss of all three data directories, a ledger answered that its accounts did not exist, applied a repeated
deposit again, and was ready.

**Cause.** The only evidence that a group had existed, `replica.initialized`, was on the disks that it had lost.

**Fix.** An empty group needs evidence that it is new: a permit for each member, which only `cluster init`, the first
`cluster up` and `cluster add` write. A successor gets one only while its peers await their first election. A restore gives another kind, so a restored cluster whose data was
not copied stays fenced too.

The operator's tools cannot write to a machine's data directory, so the permit is among the node's credentials, and a distribution of the
files can bring it back. Four rules cover that: a running node deletes it again, `replica.initialized` overrides it, the tools
delete their copy when they see the node ready, and a [witness](two-disks-lost.md) that knows a commit overrides it too.

**Not kept.** The permit was first beside `node.toml`, which broke deployments that write that file themselves and copy only the
credentials. A failure to delete the permit was to be fatal, but then no group could ever start from a read-only configuration.
The node serves, and is not ready until the file is gone.

**What was left.** If every machine is set up again from a copy of the files that predates the first start, nothing distinguishes
the cluster from a new one.

**Cost.** The systemd unit lets a node write to its `permits/`. A group that release 0.3.0 has initialized but never started has
no permit, and needs `cluster accept-loss` once.

**Tests.** `TestWipedGroupStartsAgainOnlyWhenTheLossIsAccepted`, and `TestMachineThatNeverStartsCanBeReplaced` for a regression that an
independent test found: at first no successor got a permit.

## A call instead of a file

Any permit that is distributed can be distributed again. `cluster bootstrap` now gives it over the network, and the replica stores it in its own data
directory. A local cluster's tools write it there directly, and on separate machines `cluster add` makes the call by itself. That deleted the four rules above, the
readiness check for a permit that cannot be removed, the hand-over to a successor, and a writable path in the systemd unit.

| Option | Verdict |
|---|---|
| Permits expire after a day | Narrows the bug, and fails a slow installation |
| `cluster status --wait` bootstraps while the operator's directory says "new" | An old copy of that directory says so too |
| A permit only in memory | An added group's first index must be set before its storage opens, so the replica restarts anyway |
| The restore's permit beside the restored data | A second copy of that data would ignore the witnesses again |

**Cost.** One more command at an installation or a restore on separate machines. `TestClusterFromFilesBeforeItsFirstStartStaysFenced` checks the fix.
