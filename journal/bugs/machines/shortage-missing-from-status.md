# The operator did not learn of a shortage

**Found** by an independent test of the fix for shortages.

**Symptom.** A log archive's disk filled without a report, and the groups went on without it. `cluster status` mentioned no shortage, even while writes were refused.

**Cause.** Only replicas sampled their disks, and only the gateways received the reports.

**Fix.** An archive samples its disk too. Each node's status has its shortages, and a gateway's has what it refuses. `cluster status` prints both.
No write stops for an archive, [by design](../../decisions/resource-shortage.md).

**Tests.** `TestStatusNamesShortNodesAndRefusedWrites`, `TestShortArchiveIsReportedAndFullMachineGetsNoNode`.

**Cost.** Two `statfs` calls a second in each archive.
