// Package outcome is the gateway's logic for the state of a cycle: it follows each
// submission to its outcome, and derives that from the ledgers if the shard cannot tell.
// It performs no I/O of its own, so the simulation runs it unchanged.
//
// # Lock reports
//
// A ledger that reaches the first timeout with all its legs locked and no marker reports that to the cycle's other
// ledgers, ahead of its watermark. A ledger that may refund has therefore received every report, and can tell REFUNDED
// from REFUSED alone. It drops the report of an unknown swap, so it grants no new leg once another ledger's watermark
// has reached the first timeout.
//
// # Refusals without the shard
//
// A gateway that cannot reach the shard for 5 s writes a marker, with the digest, on each of the cycle's ledgers that
// has not seen the submission. It then copies the refusal to the cycle's other ledgers, or to every reachable ledger if
// none has an attempt, so that no reuse of the ID can reserve there. A ledger keeps such a marker for each content, for
// id_retention. The cycle's ledgers also keep the submission until some gateway has had the shard log its refusal, with
// the reason COORDINATOR_UNAVAILABLE. If a ledger is left without the marker, the answer waits 3 s, in which every gateway
// collects that submission, and so sends it to the shard ahead of any reuse.
//
// # After a shard's loss
//
// A shard with an accepted loss may have forgotten IDs. For id_retention, it therefore looks up each submitted ID on
// every available ledger before it sends a command, and refuses no submitted cycle until one of its ledgers has
// answered. If a ledger knows an earlier use, the shard withdraws the new cycle without an outcome, and gateways answer
// for that ID from the ledgers alone.
//
// # Found cycles without the shard
//
// The finder gives each cycle a deadline, first_timeout + 10 s ahead on its ledgers' clocks, and keeps it until the
// shard has finished it. After the deadline no ledger reserves for it, and the finder writes the marker if none has a
// trace of it. A shard that gets the cycle later logs the reason COORDINATOR_UNAVAILABLE.
//
// # Recorded outcomes
//
// Before a gateway reports a SETTLED or REFUNDED that the shard has not logged, it records that on the cycle's ledgers,
// so that any one of them proves it later. It copies the marker of such a refusal to every reachable ledger. One ledger
// also records the time of a derived outcome, which GetCycle returns as answered_at_ms.
//
// # Logged outcomes without the shard
//
// Each second, a gateway reads the ledgers' times and then each shard's settlement bound, by which one claim proves
// SETTLED. A cycle that no bound covers, and that has no open leg on a reachable ledger, has no status until its shard
// or its other ledgers answer: IN_DOUBT could contradict an outcome that the shard has reported.
//
// # Ended swaps
//
// A ledger applies commands without reading its journal. Until a claimed swap's reservations would have lapsed, a
// tombstone in memory answers a repeated command. After that the command is rejected, and the shard or the gateway
// reads the legs with a query.
//
// # Retention
//
// Every 2 s, each shard tells each ledger the earliest first timeout of its unfinished cycles, and the ledger expires
// nothing that such a cycle may have written. A query's answer names the earliest first timeout for which the ledger's
// records are complete. An older cycle is unknown, unless every claim is still there.
package outcome
