# One member's commands about closed debts or ended cycles stalled a ledger

**Found by** an independent test of members' limits.

**Symptom.** A member cancelled 10,000 debts, and repeated that in reverse order. The ledger applied nothing for 7 s, for as
long as the member went on, so its token could not be revoked either. `LockLeg` with a settled submission did likewise.

**Cause.** Apply searched the journal for the closed obligation or the claimed swap. Each search decoded and scanned the batch
of the entry that had closed it, whose size the same member had chosen.

**Rejected.** An index or an offset into the batch. A read still decompresses the batch's whole block, so a member that
alternates between large entries defeats any cache, and 0.3.0's records have no offsets.

**Fix.** From version 4 on, a ledger's Apply never reads the journal.

| Command | Its answer now comes from |
|---|---|
| Amend, pay, cancel or hold of a closed debt | The debt's used ID, which now also has the creditor and whether a cancellation was requested. A history key has the debt that a cancellation closed. |
| A post with other fields | The used ID. The message no longer quotes the closed debt. |
| A member's lock or claim of a claimed swap | A tombstone or `NOT_FOUND`. The gateway then reads the legs with a query, outside the log and within that member's share of reads. |
| A shard's command after the tombstone has expired | A rejection that changes nothing. The shard then polls the legs. It has one leg without a state, because a shard takes a reservation without legs for refused. |

A shard's Apply still reads outcomes for an operator's repeated submissions: only on the leader, and at most 8 MiB and one
further record for each entry, however many commands that has.

**Cost.** A debt that closed before version 4 is answered as if its history had expired: a second cancellation under a new
request ID gets `OBLIGATION_CLOSED` instead of a duplicate, and the creditor's hold `NOT_FOUND` instead of
`OBLIGATION_CLOSED`. A cancellation writes one more history key. A shard that returns after 30 s needs a query to learn of claims.

**Tests.** `TestCommandsReadNoEarlierBatch` in `internal/settlement/ledger` counts the reads, for records of both versions.
`TestLateLockAndClaimReportTheClaimedLeg` in `internal/server/gateway` covers the gateway's query.
