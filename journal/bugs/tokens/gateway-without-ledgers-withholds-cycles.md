# A gateway without ledgers withheld logged outcomes

**Found by** a review of the promises against release 0.4.0.

**Symptom.** While a gateway heard no ledger, `GetCycle` was `UNAVAILABLE`, even for a cycle that its shard had logged.

**Cause.** Only a ledger could show that the caller's token was [not revoked](revoked-operator-without-ledgers.md).

**Fix.** Every revocation passes a gateway, which knows it before it confirms it. So a gateway without a recent poll asks every other gateway, after it has read the
cycles, and returns them if all accept the token. One that has read no ledger since its start accepts none, and peers refuse a replaced gateway's certificate.
A gateway of release 0.5.0 lacks the call, which counts as a refusal. Writes and other reads still need a ledger, so a repeated *submission* is still `UNAVAILABLE`.

**Cost.** Nothing while a ledger answers. Otherwise one call of each other gateway for each response or stream message, and up to 1 s more before `UNAVAILABLE`.

**Test.** `TestGatewayWithoutLedgersReadsCyclesFromTheirShard`. A gateway that also misses another gateway [still refuses](revoked-operator-without-ledgers.md#still-open).

## Still open

Such a gateway now also returns the shard's cycles in flight. In three records of the last check, nine reads had `IN_DOUBT` for a refusal that another gateway had derived during the shard's outage. Each ended `REFUSED`.
Before this fix they would have been `UNAVAILABLE`, by the code. Returning only logged outcomes there would repair it, which was not attempted (`TestKnownIssueGatewayWithoutLedgersReadsNoDoubtAfterAnOutcome`).
The fix stays, because it gives logged outcomes under one fault, while this needs two, and `IN_DOUBT` is not final.
