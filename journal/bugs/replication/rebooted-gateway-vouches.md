# A rolled-back gateway vouched for a stale copy

**Found** by a review of the [proof of an archive's copy](../../decisions/log-archive.md#still-open).

**Symptom.** A ledger confirmed a deposit in a partition from its archive. Every other node was destroyed, except that the gateway rebooted with an old disk. The ledger served the archive's copy without a report.

**Cause.** An old witness file looks like a current one.

**Fix.** The gateways alone prove a copy only if their files in `/dev/shm` are older than it. A gateway keeps that file when it stops, so a restart of its process changes nothing.

**Cost.** After a gateway's reboot, and with a gateway of 0.5.0, a rebuild needs every witness's disk, or else `accept-loss`, which keeps the whole copy.

**Tests.** `TestPartitionedArchiveIsNoticedAfterARollbackOfTheGateways` and `TestRestartedGatewayConfirmsTheCopy`.

## Still open

If every witness answers from an old enough file, the copy is proven although the gateways have rebooted. That loses a commit if the partition had cut off all other witnesses too:
`TestKnownIssuePartitionFromEveryWitnessIsNoticedAfterARollbackOfTheGateways`. The nodes then see the same as after a power cut that destroys one group, which has two faults fewer and would need the operator. That was not built.
