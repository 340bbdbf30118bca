# Flat events, the relay and two thin SDKs

## Problem

Only Go had an SDK. A Python client needed 283 lines to post, follow and reconcile. A settlement's event was nested, had no ID of its own, and lacked the debt's reference,
which the journal stores only where a debt is posted, changed or closed.

## Where events are flattened

| Option | Verdict |
|---|---|
| In the relay and in each SDK | The same rules three times, and a call of `GetObligation` for each payment from each of them |
| Store the reference with every leg | Up to 640 bytes more for each leg, on the path whose first limit is the disk |
| **In the gateway, as a second sink of the participant's stream** | Chosen. It shares the cursors, the history and the redaction, and looks up a batch's debts in one query, as statements do |

The price is that query for each batch with a payment. A ledger that does not answer it delays the stream's other ledgers by one timeout at a time.

## IDs

An ID is the ledger, the cursor, the event's index among the member's in that entry, and the record's index within the event. A count of flat records would shift when a release adds a type.
History returns a large entry in pages with partial cursors, so the index starts at the count that the previous cursor holds. Cursors jump after a restore, so no ID is used twice.

Flat records can exceed a message where their events did not. Such parts first repeated the previous cursor, which [stopped slow consumers](../bugs/clients/large-entry.md).
The ID has since got [a digest of the member](../bugs/clients/shared-event-ids.md).

The first test found that the live path sent an event of one member twice, because its record names that member as both parties. History sent it once.

## Delivery

A webhook gets one event at a time, which keeps the order and lets `webhook-id` be the event's ID. Its rate is one event for each round trip; Kafka takes a whole batch.
A webhook's `Retry-After` only lengthens the relay's own delay, to at most 15 minutes, so that one wrong header cannot stop it until its events expire.
A redirect is a failure, because Go would follow a 302 with a GET, whose 200 would drop the event.

With `--from-now`, the file records that choice before any event arrives, and each ledger's first cursor at once. Otherwise a crash would start that ledger at a later tip.

Neither conda-forge nor Debian has a Kafka or Redpanda broker, only clients, so the test uses `kfake`.
