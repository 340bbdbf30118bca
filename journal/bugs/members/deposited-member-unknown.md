# A member that a deposit had just added was unknown without shard 1

**Found by** an independent test of the gateway's fixes.

**Symptom.** Once any member had been removed, a gateway that had not polled since a deposit to a new name refused posts to
it during an outage of shard 1.

**Cause.** Such a name got no note on the ledgers, because it has an account; but a cache that reflects a removal ignores
accounts.

**Fix.** After the first removal, every new member is noted.

**Cost.** One more commit for such a deposit.

**Test.** `TestDepositedMemberIsKnownWithoutRegistryAfterRemoval`.
