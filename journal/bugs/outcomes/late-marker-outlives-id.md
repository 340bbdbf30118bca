# A submission ID older than `id_retention` does not count as new

**Found by** an independent test of two fixes, on separate processes. Still open.

**Symptom.** Two cycles were refused while a ledger was paused for 22 s. Their IDs were used again 10 s after `id_retention`. One got
`ID_CONFLICT`, and the other was `REFUSED` with `LEDGER_UNAVAILABLE`, with every node up. No money moves, and an unused ID settles.

**Cause.** The ledger stores the ID when it returns, so it expires there later than on the shard, by the outage's duration. In that interval
the ledger takes the new cycle for [a second one](refunded-repetition-settles.md), or refuses it with
[the deferred marker](refusal-without-marker.md). By reading, the shard then keeps that answer for another `id_retention`.

It is a regression of those two fixes. They stay, because without them an ID gets two answers within its retention.

**Failed attempt (47d81166, reverted).** Each entry carried the horizon of used IDs, and the ledger took an ID for expired once its cycle's
beginning preceded that. Both new uses then settled. But a ledger knows only the first timeout, and took the beginning to be the longest lead that it
had ever seen before that. An independent test showed the ID to expire early: by 2 s with constant settings, so that a refusal changed its reason,
and by 26 s after `first_timeout` was lowered, so that 25 of 34 refused submissions settled after a shard's loss. That is worse than the bug.

**Test.** `TestKnownIssueExpiredIDIsNewAfterALateMarker` in `internal/settlement/ledger`.

## Still open

A gateway's copy of a marker also expires by the time of its write (`TestKnownIssueExpiredIDIsNewAfterAGatewaysLateMarker`). So does
a late digest, and a late record counts while it is in history (`TestKnownIssueExpiredIDIsNewAfterALateRecordOrDigest`).
Not tried: every command can carry the time of the submission, and expire by that.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
