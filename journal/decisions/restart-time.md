# A restart replays a few seconds of log

## Problem

With 25 million [deferred debts](deferred-debts.md) a ledger restarted in 9 and 20 s, against a target of 10 s at 100 million. With 12 million on four busy cores it took
10.9 s, of which the node's log showed 1.2 s of loading and 9.7 s of replay. So the debts were not the cause.

A snapshot was due by the log's size alone: at twice the state, which a million accounts make large. The limit of 30 s of replay only ended the
[deferral](bytes-for-a-posting.md#snapshots) of a snapshot that was due. But a forward-dated post has few bytes of log and takes 3 to 5 us to apply, and a release of 25,000 debts is one
small command. Until the log reached that size, the replay had no bound in time.

## Options

| Option | Verdict |
|---|---|
| A snapshot after every 3 s of applying | Not built. Ledger 1 of `tiered` is 70% busy at 300,000 postings/s, and would write its state ten times as often, on a machine whose disk is the limit. |
| Count the rows' bytes as log | Not built. It covers posts, but no release and no repeated post, and the deferral multiplies it by four. |
| After 3 s of applying, if the snapshot is cheap (chosen) | The replay must exceed twice the last snapshot's duration. While the log grows fast, the store must also have written eight times the state's file, so such snapshots add at most an eighth to its writes. |
| Load the rows' filters in the background | Not built. A replayed post needs them at once. |

The filters and fences are the one part that grows with the debts: 7.5 bytes each. Reading them took four times their size in fresh memory, because the buffer doubled and was then decoded into
a second one. They are now decoded in place. That change was not timed alone.

## Results

`cervane bench open-debts` with 100 million invoices, a million members, one replica and the log archive. It is one run on 16 cores of a quiet machine, whose other 16 ran `value-date`.
The kill left the files in the page cache. After a reboot, reading 750 MB of indexes would add about 2 s at that disk's rate.

| | Result | Target |
|---|---|---|
| Restart after the last post | 3.2 s, of which 1.7 s were replay | 10 s |
| Restart after 2 million settled posts, 200,000 repeated ones and the reads | 1.8 s, of which 0.2 s were replay | 10 s |
| Finder's restart | 0.7 s | 10 s |
| Live heap; disk; ledger's CPU for an invoice | 7.9 bytes; 163 bytes; 19.7 us, at 184,000/s | 15 bytes of memory |
| Ledger's CPU for a settled ordinary post, before and after the invoices | 14.8; 20.8 us | No dearer |
| p99 of a look-up, a first page and a hold | 5, 6, 10 ms | |
| Close of the day on which all were posted | 27.6 s, before the change below | 5 s at 24 million |

The invoice's CPU time was 15.7 us without these snapshots and without the archive, on another day. The two causes were not separated, and the other case's load varied during both ordinary measurements.

Under a heavy load of due debts a restart still replays up to 30 s, because there the state is large against the history.

## Repeated posts

The run with 12 million failed while it repeated 200,000 invoices: each takes two reads on the applying goroutine, entries took seconds, and the gateway reported itself not ready.
A chunk with 64 or more such posts now reads them concurrently first. In `BenchmarkDeferral` on four busy cores, three alternating pairs took 15.3, 9.5 and 16.8 us for a repetition before,
and 6.8, 7.7 and 9.8 us after. At 100 million, the ledger answered 88,000 a second. Files that are not in the page cache were not measured.

## The close

The close of the posts' day reads its journal, at 0.25 us for a post on one core. [That was accepted](incremental-close.md#numbers) at 24 million, but took 27.6 s at 100 million. A reader that has taken four
blocks of a stream now decodes four at a time. On four busy cores, reading a million posts took 116 to 146 ns each instead of 221 to 287, in six reads each.

With that, one run of 24 million on 16 cores closed the posts' day in 6.2 s, which still misses 5 s. About 2 s of it are the million statements, and the read is the rest. The ledger restarted in 4.5 and 3.8 s,
and the finder in 0.6 s: the time follows the distance from the last snapshot, not the debts. An invoice took 15.2 us. An ordinary post again cost more after the invoices, 17.1 us against 10.9; merges
of rows that were still running and the additional snapshots are untested suspects.
