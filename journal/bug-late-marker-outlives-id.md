# A submission ID older than `id_retention` does not count as new

**Found by** an independent test of two fixes, on separate processes.

**Symptom.** Two cycles were refused while a ledger was paused for 22 s. Their IDs were used again 10 s after `id_retention`. One got
`ID_CONFLICT`, and the other was `REFUSED` with `LEDGER_UNAVAILABLE`, with every node up. No money moves, and an unused ID settles.

**Cause.** The ledger stores the ID when it returns, so it expires there later than on the shard, by the outage's duration. In that interval
the ledger takes the new cycle for [a second one](bug-refunded-repetition-settles.md), or refuses it with
[the deferred marker](bug-refusal-without-marker.md). By reading, the shard then keeps that answer for another `id_retention`.

It is a regression of those two fixes. They stay, because without them an ID gets two answers within its retention.

**Fix.** From version 5 on, a ledger's used ID of an unclaimed cycle stores the first timeout. The ID counts as expired once the cycle's
beginning precedes the horizon of used IDs, which each entry now carries. The ledger takes that beginning to be its longest lead before the first
timeout, so it can forget the ID a few seconds before the shard does.

**Limits.** By reading, a late record still counts while it is in history, which needs an `id_retention` within one outage of `history_retention`.
A gateway's copy of a marker has no first timeout, and expires by the time of its write. So does a late digest, which only a gateway without the shard reads.

**Test.** `TestExpiredIDIsNewAfterALateMarker` in `internal/settlement/ledger`.

## Still open

`TestKnownIssueExpiredIDIsNewAfterAGatewaysLateMarker` shows the gateway's copy; the other two limits have no test. Not tried: the copy can
carry the time of the first marker, and expire by that.
