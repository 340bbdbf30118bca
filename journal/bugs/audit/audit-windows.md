# The audit missed late duplicates, and the digests omitted members and revocations

**Found by** the project's own review of the audit's limits.

**Symptom.** The audit passed a transfer that was applied again after 200,000 other writes, and an outcome that changed after 2.6 million cycles.
Replicas whose member registries or revocations differed had equal digests.

**Cause.** The auditor kept windows of fingerprints, to bound its memory in benchmarks. A digest covers what a state machine writes to
its history, and those two wrote nothing.

**Fix.** The auditor keeps every fingerprint. Only `cervane bench` has the windows, as an hour at its rates would take tens of gigabytes;
`cervane audit` checks such a run in full afterwards. From version 5, each revocation writes itself and the length of its list, and each
registry command a hash of its answer and the number of tokens.

**Not changed.** A deferred audit whose history has expired fails, and gives no verdict. Nothing can check events that are gone.

**Cost.** The auditor's memory grows by a table slot for each write (8 bytes) and outcome (24 bytes). One more key is written for each such command.

**Tests.** `TestAuditNoticesADuplicateAfterManyWrites`, `TestAuditNoticesAChangedOutcomeAfterManyCycles`,
`TestMissingRevocationChangesTheDigestFromVersion5` and `TestDifferenceInTheRegistryChangesTheDigestFromVersion5`.
