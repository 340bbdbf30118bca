# A submission ID older than `id_retention` does not count as new

**Found by** an independent test of two fixes, on separate processes. Still open.

**Symptom.** Two cycles were refused while a ledger was paused for 22 s. Their IDs were used again 10 s after `id_retention`. One got
`ID_CONFLICT`, and the other was `REFUSED` with `LEDGER_UNAVAILABLE`, with every node up. No money moves, and an unused ID settles.

**Cause.** The ledger stores the ID when it returns, so it expires there later than on the shard, by the outage's duration. In that interval
the ledger takes the new cycle for [a second one](bug-refunded-repetition-settles.md), or refuses it with
[the deferred marker](bug-refusal-without-marker.md). By reading, the shard then keeps that answer for another `id_retention`.

It is a regression of those two fixes. They stay, because without them an ID gets two answers within its retention.

**Attempt, not merged.** Each entry carried the horizon of used IDs, and the ledger took an ID for expired once its cycle's beginning preceded
that. Both new uses then settled on separate processes. It needs a new field of `machine.Entry`.

**Test.** `TestKnownIssueExpiredIDIsNewAfterALateMarker` in `internal/settlement/ledger`.
