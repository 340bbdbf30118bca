# A recorded refund was in no filtered list

**Found by** an independent test of the [refund records](in-doubt-after-refunded.md), on real processes.

**Symptom.** A gateway answered `REFUNDED` without the shard. The cycle's ledger then stopped, and the shard returned. For that whole outage,
only the unfiltered list had the cycle.

**Cause.** A gateway removes a final cycle from the list of cycles in flight, and read the other lists only from the shard's log. The
shard cannot log the refund without that ledger.

**Fix.** After the logged outcomes, a list by a final status or of unconfirmed cycles reads each shard's `IN_DOUBT` cycles, and adds those
whose outcome on the ledgers matches. The selections that are ordered by time still have only logged outcomes. With `allow_partial`, the
wait for the stopped ledger also exhausted the shard's timeout before the record was read. That timeout now covers only the shard's query.

**Cost.** One more query of each shard for such a list, and its last page may be empty. During a ledger's outage, each page of
`IN_DOUBT` cycles waits for that ledger's timeout of 1 s.

**Test.** `TestRecordedRefundIsInTheFilteredLists` in `internal/server/gateway`.
