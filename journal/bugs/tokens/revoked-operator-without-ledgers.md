# A revoked token worked on a gateway that reached only shards

**Found by** an independent test of token revocation, on real processes.

**Symptom.** A gateway that reached a shard but no ledger accepted a revoked token's submissions and changes of members. Its
`RevokeToken` ended other tokens on every gateway once a ledger returned.

**Cause.** Each handler had to call the `revocationGate`, and only those of obligations and funds did.

**Fix.** The interceptor of unary calls and the receiver of streams pass every method that is not read-only through the gate, so a new
method is covered too. A leaked token must stay revocable in an outage. A `RevokeToken` that the gate refuses therefore acts on its
gateway only. When a ledger answers, it is passed on, or dropped if its caller is revoked.

**Cost.** While a gateway hears no ledger at all, a submission is `UNAVAILABLE` after 3 s, where the shard used to refuse it.
`AddMember` and `InjectFault` fail likewise. Reads still work, and so do the commands that use the cluster's files instead of a gateway.

**Not built.** A copy of the revocations on a shard would miss those that were made while the shard was down.

**Tests.** `TestRevokedTokenCallsNoWriteMethodOnAGatewayWithoutLedgers` and `TestRevocationDuringAnOutageOfEveryLedgerActsAndIsPassedOn`.

## Still open

Such a gateway [reads cycles](gateway-without-ledgers-withholds-cycles.md) only while it reaches every other gateway (`TestKnownIssueGatewayWithoutLedgersAndAnotherGatewayReadsCycles`).
Let it reach only the shards. In E1 every ledger is down, and the caller's token is valid.
In E2 the ledgers run beyond a partition, where another gateway has confirmed that token's revocation, as it does while shard 1 is unreachable. The gateway and the shards hold the same in both. An answer in E1 is
therefore an answer to a revoked token in E2, with every member's cycles if that is an operator's. The client gets the outcome from any gateway that hears a ledger.

That was first listed as impossible to fix, but E2 is a choice. The brief bounds every outcome, and does not require a revocation to complete without a shard. One could stay `is_incomplete` until a shard has its copy,
and such a gateway could read that copy. That was not built.
