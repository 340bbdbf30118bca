# State-machine versions, digests and the migration from format 1

## Problem

A replica answered a command that it did not know with a rejection, and ignored unknown fields, while a newer peer
executed both. Nothing noticed. The rules have also become stricter since 0.1.0 (a suspended debtor cannot cancel), so
replaying an old log tail by today's rules would undo writes that were acknowledged.

## Versions

The first byte of an entry was already a format version. It now names the rules. Members report their newest version in
the answers that they already exchange for clocks, and a leader logs the least of them. A member that has not answered
counts as supporting nothing new. Clients state the version of their payloads, so a command that a member might not
understand is refused before it is logged.

Considered: decoding every request at admission to look for unknown fields. It doubles the leader's decoding, and says
nothing about a changed rule for a known command.

## Digests

| Option | Result |
|---|---|
| Hash a snapshot at a common index | Not built. It needs canonical snapshot bytes, which slabs with free lists do not have, and a pass over all open state. |
| Chain a hash of everything written to history | Built. Events carry the figures that hold after them, so it covers memory as soon as that has an effect. |

What a member does on a difference matters more than finding it. If every member that differs from a majority of its peers
discarded its state, a nondeterministic state machine would make all three do so. A member therefore fails only when a
peer that it differs from at index `i` has had its own digest confirmed by a majority at `i` or later. A follower trails
its leader by the commit delay, so it keeps the leader's checkpoint until it gets there.

Not covered: state that writes no history, which is the member registry and the list of revoked tokens.

## Migration

| Option | Why not |
|---|---|
| Convert each data directory offline | A replica cannot tell which entries of its tail are committed, and replicas would convert at different indexes. |
| Require a clean stop | A crashed cluster must open too. |
| Keep both rule sets in the product | Every later change would have to preserve two data paths. |

Chosen: `internal/migration` holds the old `Apply` without queries or a driver. Raft settles the tail as usual, every
replica replays it there, and all convert at the first entry of version 2. Until then a replica is fenced and takes no
snapshot. The old release has no way to be told about versions, so the two refuse each other in the TLS handshake, and the
owner file keeps the old binary from deleting files that its manifest does not know.
