# Over a slow link to one ledger, the audit failed a healthy cluster

**Found by** an independent test of the audit. Release 0.5.0 has the fault too.

**Symptom.** With a round trip of 1.1 s from the gateway to one ledger, `audit` failed durability with "the final state could not be read", whatever `--unreachable-timeout` was. With 0.6 s it passed.
By the code, the search for a group's horizon never ended, and a slow shard failed the audit too.

**Cause.** It reads each group's final state and horizon from `GetClusterStatus`, which omitted a group's status after a fixed timeout of 1 s.

**Fix.** With `wait_for_slow_groups`, that call waits 5 s, like any other read. The audit repeats a request with it if a group that it needs is missing.
The timeout covers the replicas too, because only they report accepted losses, and the audit takes no status of a group without a replica's.
`approval thresholds`, `withdrawal request --already-paid` and `cervane-evm bind`, which also need a ledger's status, set the field.

**Rejected.** A longer timeout for every request would delay the console and each audit by 5 s while one replica is paused.

**Cost.** The audit of that cluster took 15 s, against 6 s at a round trip of 0.6 s. A needed group that is down adds 5 s to each of about five requests. A silent node delays the other three commands by 5 s instead of 1 s.
A gateway of release 0.5.0 ignores the field.

**Test.** `TestAuditReadsGroupsBehindASlowLink`.
