# The operator did not learn of a shortage

**Found** by an independent test of the fix for shortages.

**Symptom.** A log archive's disk filled without a report, and the groups went on without it. `cluster status` mentioned no shortage, even while writes were refused.

**Cause.** Only replicas sampled their disks, and only the gateways received the reports.

**Fix.** An archive samples its disk too. Each node's status has its shortages, and a gateway's has what it refuses. `cluster status` prints both.
No write stops for an archive, [by design](../../decisions/resource-shortage.md).

**Tests.** `TestStatusNamesShortNodesAndRefusedWrites`, `TestShortArchiveIsReportedAndFullMachineGetsNoNode`.

**Cost.** Two `statfs` calls a second in each archive.

## The exit status

The command still exited with 0 while writes were refused, although it fails for a clock skew that refuses cycles. It now exits with 1 then, but not for a short node that stops no write.
`--wait` is exempt: scripts run it between the restarts of an upgrade, and a restart is what returns a process's memory. The same test checks both. It costs nothing, because the status already had the refusals.
