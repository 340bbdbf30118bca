# A submission that was refused for good settled, or lost its ID to a reuse

**Found by** an independent test that restarted a gateway while its shard was down.

**Symptom.** A submission was `REFUSED` with `COORDINATOR_UNAVAILABLE`. Repeated after `history_retention`, it settled. A reuse
of its ID with another amount was `REFUSED` too, and the original then got `ID_CONFLICT`. The refusal was in no list.

**Cause.** The ledgers' marker was ordinary history and named no content. Only the gateway's memory could tell the shard.

**Fix.** From version 4 on:

- The marker of an `Abandon` is also a used ID, with the reason and a digest of the submission. A reservation or a query that
  finds no history restores the marker from it.
- Another digest gives `ID_CONFLICT`, but only once one of the reuse's own ledgers has a marker. The shard could otherwise
  still admit the reuse, and settle it against that answer.
- The cycle's ledgers keep the whole submission in a queue of history keys. Every gateway reads those queues once a second, has
  the shard log what it finds, and then confirms it. The queue needs no state in a snapshot.
- After 5 s without the shard, a gateway no longer sends it new submissions. Such a request waited in the connection's queue,
  and reached the returning shard before the refusal of the ID's first use.

A reuse that reaches a running shard before the refusal is [withdrawn](reuse-overtakes-refusal.md).

**Cost.** One look-up of a used ID for each client's swap, and one query a second for each gateway, ledger and shard.

**Markers of 0.3.0** were only in history, so an unlogged one still expired. `Apply` cannot scan history. Once a ledger runs version 5, a
gateway pages through its submission records, and a command copies each marker without an attempt to a used ID. The ledger records the end
of a search of several pages. Such a marker has neither content nor a time: a reuse gets the refusal too, and `id_retention` counts from the copy.

**Tests.** `markers_test.go` and `legacy_markers_test.go` in `internal/settlement/outcome`.
