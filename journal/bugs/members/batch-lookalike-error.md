# A batch's post to a look-alike got the wrong error

**Found by** an independent test of [the fix for later deposits](../api/batch-later-deposit.md).

**Symptom.** In a batch with a deposit to the new name `Acme`, a post to `acme` and a deposit to `acme`, the post got `NOT_FOUND`
and the advice to add `acme`. A post to `acme` before the deposit to `Acme` got `INVALID_ARGUMENT`. Separate calls gave the opposite codes.

**Cause.** The gateway looked up a name either before or after all additions of the batch.

**Fix.** It first looks up every uncached name that precedes an addition. It looks up those that were `NOT_FOUND` again after the
additions, and reports a look-alike only if an earlier item added that member. If the second query fails, `NOT_FOUND` stands.

**Rejected.** Registering the names between each pair of lookups takes up to one registry request for each item.

**Cost.** One more registry query for a batch with an uncached name before an addition, and another if that name is no member's.

**Test.** `TestDepositAddsNoMemberForEarlierWritesOfItsLedger`.

An independent test measured the cost without shard 1: such a batch takes 4 s instead of 2 s.
