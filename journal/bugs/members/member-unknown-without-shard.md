# Some members could not be posted to while shard 1 was down

**Found by** independent tests of members and of outages.

**Symptom.** Without shard 1, writes that named a member who had been removed and added again were `UNAVAILABLE`. After a
gateway's restart, so were those that named a member without an account.

**Cause.** A name that is added again keeps its index, so the gateways' polls did not see it. A new gateway knew only the
ledgers' accounts and removals.

**Fix.** From version 4 on, such an addition raises the sequence that makes every gateway read the members again. A gateway
also notes each new member on the ledgers, with that sequence, among their used IDs. Without the registry it looks a name up
there, and accepts a note that is not older than the name's last removal. The import after an upgrade or a restore notes the
earlier members.

**Not kept.** A copy of the cache on the gateway's disk would miss whoever was added while that gateway was down.

**Cost.** One used ID on each ledger for each member that no deposit has added, and one ledger's commit in `AddMember`.

**Tests.** `TestAdditionOfRemovedNameInvalidatesCaches` and `TestNewGatewayKnowsEveryMemberWithoutRegistry`.

## The notes expired

**Symptom.** A note expired after `id_retention`, so a member who had had no account for that long needed the registry again.

**Fix.** Each gateway notes all members again at every multiple of a quarter of `id_retention` on its wall clock, at up to 1,000 names a second.
From version 6 on, a repeated note restarts its retention.

**Rejected.** Notes in the ledgers' state would take memory for every member on every ledger.

**Cost.** Four used IDs for each member and gateway in each `id_retention`, on every ledger. A note can still expire if three renewals in a row
are missed, because no gateway runs at those times or shard 1 is down throughout: 300 days by default.

**Tests.** `TestRenewedMemberNoteOutlastsIDRetention` and `TestGatewayRenewsMemberNotes`.
