# `RemoveMember` failed at a round trip above 1 s to shard 1

**Found by** an independent test of [the fix that caused it](../tokens/removal-without-token-list.md), on real processes.

**Symptom.** 5 of 5 calls were `UNAVAILABLE` at a round trip of 1.1 s, or of 0.6 s while another member renewed its token.

**Cause.** Recording the gateway's tokens and listing the member's shared the timeout of 1 s that `RevokeToken` uses, which can
proceed without the list.

**Fix.** In a removal, each of those calls has the registry's usual timeout of 2 s.

**Cost.** A removal takes longer to fail if the shard stops during it.

**Test.** `TestRemovalWaitsForATokenListAboveTheProbeTimeout`.
