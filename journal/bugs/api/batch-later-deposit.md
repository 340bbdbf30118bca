# A batch's deposit added a member for its earlier items

**Found by** an independent test of batches.

**Symptom.** A batch with a post to a non-member, or a transfer to a removed member, and then a deposit to that name accepted
both. As two calls, the first was `NOT_FOUND`. Such a post also decided which of two later look-alikes became the member.

**Cause.** The gateway registered the names of the whole batch before it checked any item.

**Fix.** It first looks up each name that an item uses before the item that adds it. A batch has an order only on each ledger,
so a deposit on another ledger counts if some serial order puts it first. Streams have no order, and are unchanged.

**Rejected.** The order of the message is simpler, but refuses valid batches that list a deposit and a post for each leg of a cycle.

**Cost.** One more registry query for such a batch, whose earlier item is now rejected. If that item gets a retryable error,
the deposit may still have added the member, and a retry then succeeds.

**Test.** `TestDepositAddsNoMemberForEarlierWritesOfItsLedger`.
