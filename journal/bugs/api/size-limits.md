# Size limits and narrow counts

Four bugs had one cause: a reader or a transport had a limit that its writer did not know. See
[records](../replication/oversized-record.md), [relays](../outcomes/oversized-relay.md) and [stream offsets](stream-offset.md); the fourth was the archive's index. This is
the result of reading the code for every such limit. The sizes are computed unless a test is named.

## Files

| Limit of the reader | What bounds the writer |
|---|---|
| Block of records or keys: none | Frames of 256 MiB |
| Columnar block: none | Parts of 256 MiB. After 2^24 locks, the rest of a block is opaque |
| Frame: 32-bit size | Blocks, see above. A table's index covers at most 512 memtables |
| Manifest: one frame, about 35 TB of records | The writer fails above 4 GiB, and keeps the previous snapshot |
| Log batch: 32-bit offset and size | The writer refuses 256 MiB. A leader has 64 MiB of commands pending, and sends a follower 16 MiB at a time |
| Snapshot state and runs of used IDs: none | Blocks of 256 KiB; frames of 102 entries or 32,768 words |
| Settings in a snapshot: 1 MiB | A fixed set of keys for each ledger |
| Registry in a snapshot: 32-bit size | 5,000,000 members. See the remaining limits |
| Archive block: 16 MiB decoded | Blocks of 128 KiB |
| Line of a file of lost writes: 64 KiB | One command with validated fields |
| Text in memory: 16 KiB each, 64 GiB in all | 25,000,000 open debts of about 1 KiB |
| Cursor in a used ID and in the outcome index: 48 bits; in a partial cursor: 46 | A restore starts at the number of 10 us intervals since 2020 |
| Account number: 32 bits; lengths in a close: 16 bits | 5,000,000 accounts; IDs and names of 128 bytes |

## Between nodes

| Limit of the transport | What bounds the writer |
|---|---|
| Raft message: 128 MiB | Appends of 1 MiB, or one entry of 1 MiB and one command |
| Query answer, snapshot transfer, backup: none | Chunks of 1 MiB |
| Subscription: 2 GiB a message | Parts of 1 MiB for a record above 8 MiB |
| Replies to commands: 64 MiB a message | 1 MiB and one reply: 2,048 legs of 9 KiB, or 10,000 writes |
| Command: 8 MiB, from a watcher | Parts of 110,000 reveals |
| from a shard's driver, to a ledger | 256 KiB or 2,048 tasks |
| from a shard's driver, to its shard | 1 MiB of allocations, and about 20 bytes a decision. A lost update is proposed again in the bounded steps of the sweep |
| from a finder; from a gateway's submissions | 1,000 cycles; 256 KiB |
| from the import of members | 3 MiB. It was 10,000 names, which with their look-alike keys exceeded the limit, so the import after a restore never finished (`TestImportOfNamesAboveTheCommandLimitFinishes`) |
| from a client's batch | A request of 8 MiB, for which [the limit was raised](largest-batch.md) |
| from a close; from `reapply` | Records of 1 MiB, 2,000 payments; fixed batches |
| Query: 8 MiB | 1,000 IDs, or 500 keys |
| Watcher's query, subscription's silence: a timeout | It doubles without a maximum |

## To clients

| Limit of a client | What bounds the writer |
|---|---|
| Stream message: 4 MiB | Parts, of at least 32 items of under 128 KiB. A participant's count [the gateway's fields](participant-stream.md) |
| Partial cursor: 16 bits | 2,097,152 items, or else 65,535 parts |
| Page: 4 MiB | 3 MiB and one item |

## Limits that were closed later

| Limit | Fix | Test |
|---|---|---|
| A record is read whole, and the gateway ended a query after 5 s. A statement with over a million events of its account in one entry, or a participant's stream with about ten million, stayed `UNAVAILABLE` | Such a read goes on, for up to the replica's minute, while the ledger answers a status query every 5 s. A ledger that fails in the meantime is reported up to 6 s after that | `TestLongReadLastsWhileItsLedgerAnswers` |
| The offset of an outcome in its record has 32 bits | A reader that finds another outcome there searches the record | `TestWrappedOffsetYieldsTheRequestedOutcome` |
| The registry's section of a snapshot had a 32-bit size, which a million names that expand under normalization could pass | It is written in parts of that size. A smaller one has the same bytes as before | `TestSectionOfAnySizeIsReadBack` |

These fixes are tested at a small scale only. At the rate above, a minute covers about twelve million events of one account in
one entry. A debtor has at most a million open debts on a ledger, but a creditor can have up to 25 million. That many in one entry were not tried.
A statement's page has since stopped building the events that it does not return, which removes that bound
([history-by-account.md](../../decisions/history-by-account.md#one-very-large-entry)).
