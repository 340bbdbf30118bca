# A paused gateway accepted a removed member, and one request ID added two

**Found by** the project's own review. An independent test of members showed both.

**Symptom.** A gateway that was paused during `RemoveMember` accepted a debt to the removed name. Two concurrent deposits
with one request ID made both of their names members.

**Cause.** Only a delay of 1.5 s kept the gateways' caches right. Both deposits passed a read of the ledger before either
applied.

**Fix.** A batch names the last of the ledger's revocations that its gateway had read, and the ledger refuses a write to a
member whose removal is later, as `UNAVAILABLE`. The registry lets one deposit's ID add one name within a minute; the other
deposit is `UNAVAILABLE`, and `ID_CONFLICT` when it is repeated.

**Cost.** 10 bytes for each batch, and a history key for each member that a deposit adds.

**Tests.** `TestBatchStopsAtWriteToUnreadRemoval`, `TestPausedGatewayRefusesRemovedMember` and
`TestConcurrentDepositsWithOneIDAddOneMember`.
