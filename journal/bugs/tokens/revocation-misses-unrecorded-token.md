# A checked revocation missed a token that another gateway had not recorded

**Found by** an independent test of member revocations.

**Symptom.** A token from a fast clock was first used on a gateway that was partitioned from shard 1. A revocation through another
gateway, 5 s later, left it valid.

**Cause.** The call stored a cutoff only if its own read of the list had failed, and `RemoveMember` never did.

**Fix.** Both calls always store a [cutoff](revocation-cutoff-clocks.md).

**Cost.** One more read, and one more write of each ledger. A gateway that starts reads one list for each member that was revoked or
removed in the last 366 days.

**Test.** `TestCheckedRevocationCoversUnrecordedTokenOfAnotherGateway`.
