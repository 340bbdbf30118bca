# Bounded reads, exact lists and final statements

## A member's replay stalled a ledger

Two ledgers of three replicas on 8 cores of a shared machine. One member posts 400,000 debts and opens streams from
genesis for 10 s. Another member repeats a transfer and a statement. One run of each version.

| | 0.1.0 | Now |
|---|---|---|
| No stream: the other member's median | 29 ms | 27 ms |
| 16 streams: events delivered | 0 | all 6.4 million |
| The other member's median, and its worst | 1.6 s, 2.4 s; 3.7 s after the streams had closed | 37 ms, 129 ms |
| Memory of all nodes (0.9 GB before) | 8.8 GB | 0.9 GB |
| Unread streams | 100: one pair of calls took 39 s, 37 GB, 12 elections | 1,000: 54 ms, 427 ms, 1.1 GB, no election |
| Largest message for 10,000 posts with the longest names | 4,289,888 bytes | 4,173,208 bytes |
| A body without end, without a token | 544 MB read in 2 s, until the client left | refused in 6 ms |
| 200 MB of zeros in gzip | inflated whole, 86 ms | 2 ms |
| A stalled body | held until the client left | refused after 10 s |

A page was 500 batches, and a batch can be 10,000 events. The query passed its 5 s timeout, went on running, and was
sent again. The changes were measured only together:

- A page is bounded by its bytes and by the work of finding it.
- A query's history reader fails once its caller has left. It takes one of a few scan slots at its first scan, so a
  status or an account never waits for one. That needed no flag in the query and no change to `Continuation`.
- The gateway admits two scans for each participant and group, which makes the replica's queue fair. Refusing the rest
  would have broken programs that stay within the documented 1,024 calls, so they wait.
- A participant holds at most 8 unsent pages of a ledger, and a response that is not read for 30 s is reset. Unread
  streams therefore delay only the same participant's other replays.

Connect's size limit discards the rest of an oversized message, compressed or not, to report its size. The bounds are
therefore a wrapper around the body and another around the decompressor.

## Batches above 4 MiB

An entry's events cannot be bounded at the source: one claim or timeout emits up to 10 KB for each leg. A cursor is a log
index, so the parts of a batch have no cursors of their own.

| Option | Why not |
|---|---|
| Every part has the batch's cursor | A client that resumes after the first part loses the rest. |
| Earlier parts have the preceding cursor, and a flag | A client that follows the documented rule gets them twice. |
| Shift every cursor left to make room | Every saved cursor changes its meaning. |

The choice: an earlier part has a cursor with bit 63 set, which holds the index and an offset. Resuming from any
message is exact. Such a cursor does not sort with the others, so only a batch that a default gRPC client could not
receive at all is split, and the SDK joins the parts.

## Lists

A list had the open items and then the closed ones, so an item that closed in between was in both. While 200,000
debts settled on a running cluster, lists had 223,500 rows for them and 124,500 for 100,000 cycles. Now they have 200,000
rows, and no cycle twice.

| Option | Why not |
|---|---|
| Keep a snapshot on the leader for each list | A change of leader ends the list, and an abandoned one holds memory. |
| Put each page's time into the token | The token grows with every page. |
| One order, by ID | Each page scans every open obligation, and open debts no longer come first. |
| Read the events since the preceding page | On a busy ledger a slow client never catches up. |

A list now fixes its membership at the first page. Closing an obligation writes one more small history key, by sequence,
through which later pages find those that have closed since (since replaced by an index: `ledger-journal.md`). Time alone cannot separate before from after, because
several entries can share a millisecond; the key holds the closing's number. Cycles use the last option, which needs no
stored state. It applies only while more cycles are in flight than fit on one page, and progresses as long as fewer than
50,000 finish between two pages.

## Statements

A period is final once the ledger's clock has reached its end, since the next entry may have the same time as the last.
The ledger refuses anything else, and the gateway waits up to 5 s, which covers clock skew. "Now" becomes a fixed end
that the response reports, and that every later page keeps. After a write to an idle ledger this waits for the next
idle entry, up to 200 ms.

## Capturing state

Accounts and open obligations are in arrays of 128-record chunks. A capture copies the chunk table, and the ledger
copies a chunk before it first writes to it while a view is open. `BenchmarkCapture`, with 3 million open obligations
and 400,000 accounts, at a load average of 45 to 80 on 32 cores:

| The ledger stops for | Copying the records | Views |
|---|---|---|
| A snapshot | 287 ms | 0.33 ms |
| The finder's open state | 234 ms | 0.44 ms |
| A participant's obligations | 101 ms | 0.69 ms |

`BenchmarkLeg`, alternately, took 7.2, 6.7 and 6.8 µs before and 7.7, 5.8 and 6.9 µs after: no difference beyond the
noise. The chunk size was not varied. It balances a capture of about 1 MB against a copy of about 14 KB for each random
write. Views are released explicitly, because otherwise every list would make the ledger copy all that it next touches.
Slots are reused, so posting order is a second array, which each closing compacts by four entries; the earlier table was
rebuilt whole inside one entry.

Open swaps are still copied under the state lock. Their number follows the cycles in flight, not the debts.
