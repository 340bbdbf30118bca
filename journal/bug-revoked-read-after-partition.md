# A revoked token's read is answered when its gateway's partition ends

**Open. Found by** an independent test of recorded requests, on real processes. Release 0.3.0 has it too.

**Symptom.** A gateway is partitioned, and another one revokes a token. A read with that token begins over 2.5 s later, in the last
second of the partition. 19 of 120 such reads returned a balance, which could include a deposit from after the revocation;
none of 120 did in the control run. Writes are [not affected](bug-revoked-token-on-stale-gateway.md).

**Cause.** `admitRequest` exempts reads from the `revocationGate`, so that those which need no ledger work without one. The read waits for
its ledger, and that response can arrive before the response to the revocation poll. Nothing checks the token again.

**Fix to try.** If a ledger answers a read while `lastAnswer` is not recent, wait for one poll and check the token again. Reads that need no
ledger, such as the cluster's status, must not wait. By reading, streams need the same check before each message.

**Attempt.** Passing every unary read through the gate after its handler makes the test's check pass. It is not applied, because it
would also refuse the reads that need no ledger. The narrower fix is not written.

**Test.** `TestKnownIssueRevokedTokenReadsNothingWhenAPartitionEnds`, in virtual time, with a mock ledger that answers the read 100 ms before the poll.
