# An added ledger was placed on a machine with a full disk

**Found** by an independent test of the fix for full disks.

**Symptom.** After a spare had taken the replicas of a full machine, `cluster add ledger` chose that machine, and hung.

**Cause.** The repair left it with the fewest nodes, and only the controllers read its report of a full disk.

**Fix.** An addition polls the machines, and skips a full one, or refuses it if `--hosts` names it. `node move` and `node replace` had the same gap, and refuse it as a new machine.

**Tests.** `TestAddedNodeAvoidsAMachineWithAFullDisk`, `TestShortArchiveIsReportedAndFullMachineGetsNoNode`.

**Cost.** One more poll of the machines in an addition or a move.
