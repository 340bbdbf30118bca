# A revoked token's read was answered when its gateway's partition ended

**Found by** an independent test of recorded requests, on real processes. Release 0.3.0 has it too.

**Symptom.** A gateway is partitioned, and another one revokes a token. A read with that token begins over 2.5 s later, in the last
second of the partition. 19 of 120 such reads returned a balance, which could include a deposit from after the revocation;
none of 120 did in the control run. Writes were [not affected](revoked-token-on-stale-gateway.md).

**Cause.** `admitRequest` exempts reads from the `revocationGate`, so that those which need no ledger work without one. The read waited for
its ledger, and that response could arrive before the response to the revocation poll. Nothing checked the token again. Streams had the same race.

**Fix.** If a ledger's answer or events arrive for a read-only call while no poll is recent, `recheckReader` first reads that ledger's
revocations. A revoked token then ends the call. If that read fails, the ledger counts as unreachable.
In 12 partitions of real processes, 59 of 120 such reads and 7 of 24 streams returned data before the fix, and none after it.
All 120 reads with a valid token were answered in both runs.

**Rejected.** Passing every read through the gate after its handler would refuse the reads that need no ledger. Waiting for the periodic poll
would refuse every read of a ledger at a round trip above 2.5 s, where no poll is ever recent.

**Cost.** While no poll is recent, one more round trip for each query and for each backlog of events. Otherwise none.

**Not covered.** A gateway that has not heard a ledger still serves what the shards and finders hold, as the manual says. A stream's heartbeat,
which has only a cursor and a time, is not held back.

**Tests.** `TestRevokedTokenReadsNothingWhenAPartitionEnds`, `TestRevokedTokenGetsNoQueryResultBeforeThePoll`, `TestRevokedTokenGetsNoEventBeforeThePoll`,
`TestOnlyLedgerDataIsWithheldWithoutTheRevocations` and `TestReadsAreAnsweredWithARoundTripAboveTheRevocationDelay`.

## Data of shards and finders

**Symptom.** A gateway that heard no ledger served cycles, explanations, members and tokens to a revoked token for as long as that lasted.

**Fix.** While no poll is recent, each response of a read-only method first needs a read of any ledger's revocations, and is otherwise
`UNAVAILABLE`. The interceptor does this for every method that is not listed as an exception, so a new method is covered. The exceptions
read only ledgers, or return no participant's data, as the cluster's status does.

**Rejected.** Storing the revocations on the shards too would not cover the finders, and adds a second kind of replica for them.

**Cost.** While all ledgers are unreachable, no cycle can be read.

**Tests.** `TestRevokedTokenGetsNoDataOfAShardBeforeThePoll` and `TestGatewayWithoutLedgersServesNoDataOfShardsAndFinders`.
