# The upgrade from 0.2.0 made a shard's digests diverge

**Found by** an independent test of the documented upgrade, with submitted and found cycles at once.

**Symptom.** Every coordinator logged "state differs from a peer's". Healthy replicas were quarantined, or all three kept
different digests for good. Outcomes and balances were right.

**Cause.** An entry of version 2 is digested in the order of its writes. 0.2.0 stored used IDs in groups, and 0.3.0 at
once, without a check of the version. An entry with a client's outcome and then a finder's batch got another digest.

**Fix.**

- Entries of version 2 store their used IDs in the order of 0.2.0 again.
- 0.3.0 has already digested such entries in its own order, and no order agrees with both releases. So the chain of
  digests starts anew at the first entry of version 4, where every member also forgets its earlier comparisons.
- Before that entry a difference is logged and counted, but stops no member: a new member ignores it, and confirms no
  index to an old one. Otherwise two upgraded members that replay version 2 would outvote a healthy 0.3.0 member.

**Cost.** During the upgrade, a real divergence quarantines nobody. It is found again at its next effect in version 4.

**Tests.** `TestVersion2StoresUsedIDsInGroups` in `internal/settlement/coordinator`, and
`TestDigestsThatDifferBeforeVersion4AgreeAfterTheUpgrade` in `internal/replication/replica/core`.
