// Package watcher relays secrets and watermarks from the other ledgers to one
// ledger. It runs beside that ledger's leader and needs no coordinator, so a
// revealed secret reaches every leg even if all coordinators are gone. A Router
// carries its queries around failed links, and an Inquiry releases the escrows
// whose fate another ledger knows while one is unreachable.
//
// The watcher performs no I/O and holds nothing that must survive: the source
// keeps each reveal until the destination acknowledges it, and the destination
// rejects a range that leaves a gap (S5). A lost, repeated or reordered message
// therefore costs only time.
//
// # Routes
//
// When a ledger has shown a watcher no progress for 3 s, the watcher also polls it through each ledger that it does
// hear, until one has a route. That ledger forwards the query along its own route, and returns the answer unchanged.
//
// # Inquiries
//
// Every 2 s, a watcher asks about each swap that its ledger still holds 3 s after the first timeout. It asks the
// cycle's reachable ledgers, its own included, whether any ledger can have made the first claim:
//
// A ledger that has claimed a leg answers with the secret, which claims the escrow with the cause RELAY. One that is
// past the first timeout, with a marker or a leg that is not locked, proves that no ledger makes the first claim. One
// that is past that time with every leg locked proves it for itself and for each ledger whose watermark has reached
// that time. A ledger proves nothing before the first timeout, if it has another cycle with that submission ID, or if
// it may have lost the swap to expiry or to an accepted loss.
//
// The escrow is refunded once the answers together exclude every ledger of the cycle. The refund stores their lock
// reports, whether a report is permanently missing, and any marker, so the ledger proves the outcome that they prove.
//
// # Lost data
//
// A ledger with an accepted loss may have lost a first claim, so its watermark proves nothing about a swap that began
// before the acceptance or within 10 minutes after it. Only an inquiry refunds such a swap. From the final timeout on,
// each ledger takes its secret only from another ledger's claim, so that the escrow can be refunded once every ledger
// answers that it has no claim.
//
// # Follow-up claims
//
// Watchers relay every reveal, but not the coordinator's claims that follow a committed one, which are marked
// follow_up. To save relays, a shard with over 10,000 cycles in flight reveals only where a follow-up would delay the
// cycle.
package watcher
