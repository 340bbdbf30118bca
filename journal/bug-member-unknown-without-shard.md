# Some members could not be posted to while shard 1 was down

**Found by** independent tests of members and of outages.

**Symptom.** Without shard 1, writes that named a member who had been removed and added again were `UNAVAILABLE`. After a
gateway's restart, so were those that named a member without an account.

**Cause.** A name that is added again keeps its index, so the gateways' polls did not see it. A new gateway knows only the
ledgers' accounts and removals.

**Fix.** From version 4 on, such an addition raises the sequence that makes every gateway read the members again.

**Open.** A gateway that starts during the outage knows neither kind of member
(`TestKnownIssueNewGatewayKnowsEveryMemberWithoutRegistry`). That needs the members on the ledgers or on the gateway's disk.
The error is retryable, and nothing is lost.

**Cost.** Each gateway reads all members after such an addition, as after a removal.

**Tests.** `TestAdditionOfRemovedNameInvalidatesCaches`.
