# A gateway without the shard kept the jobs of trades and moves

**Found by** an independent test that recorded clients' requests under faults. Nothing settled for 45 s, and a close left a debt unpaid that the other gateway could have funded.

**Cause.** A holder renewed its lease whenever that one ledger answered. Gateways that reached different ledgers could also hold the lease of moves on different ones, and move the same cash.

**Fix.** See [job leases](../../decisions/job-leases.md).

**Cost** (from the code, not measured). The lease of moves takes a command on each ledger every 3.3 s.

**Tests.** `TestImpededGatewayYieldsItsLease`, `TestGatewaysWithACommonLedgerExcludeEachOther`, `TestOnlyTheHolderReleasesAJobLease`.
