# A revoked token withdrew funds through a gateway that had been paused or cut off

**Found by** an independent test of recorded requests. Release 0.3.0 has it too.

**Symptom.** A withdrawal that was sent 5 s after its token's revocation applied when the gateway returned.

**Cause.** The gateway trusted a list of revocations of any age, and the write reached its ledger before the next poll.

**Fix.** A gateway sends no write while no ledger has answered a poll that began in the last 2.5 s. The write waits up to 3 s for
that, and is otherwise `UNAVAILABLE` without effect. After a pause, every other call first waits for one poll, answered or not.

**Not built.** A check in the ledger would be exact, but it does not know a token's ancestors or date, and would cover no read. Refusing every
call without a ledger would deny operators the cluster's status. A read is instead
[checked when a ledger answers it](revoked-read-after-partition.md). [Every other call](revoked-operator-without-ledgers.md) counts as a write.

**Cost.** After an outage of every ledger, writes resume up to 0.5 s later.

**Test.** `TestRevokedTokenDoesNotWriteThroughAGatewayThatMissedTheRevocation`.
