# Streams and retries at several hundred thousand postings a second

Figures are from separate 8-core virtual machines with a round trip of 2-3 ms through tunnels, each from one run;
[several-runners.md](../decisions/several-runners.md) lists the runs.

## Problem

At 240,000 postings/s, one client that read every stream through four gateways fell 26 s behind, and saw a p99 of 6.4 s
from a cluster that was keeping up. Its outcomes shared connections with 900 bytes of events for each posting.

## The limit was the connection

A gateway's stream seemed to stop at 100 MB/s, and the guess was Go's HTTP/2 server, which makes one system call for each
TLS record. But that gateway used 1.1 of 8 cores. A plain TCP connection between two such machines carried 47 to 229 MB/s,
depending on the pair, and one machine sent 550 MB/s in all. A second wrong guess followed from the same cause: ledger 1's
leader sent 167-171 MB/s in three runs, which looked like its machine's limit, and subscriptions from followers were
considered. They were not built.

| Change | Effect |
|---|---|
| A connection for each ledger's stream in the SDK | Outcomes and results no longer queue behind events, and only the busiest ledger must fit one connection |
| Snappy on request | 879 to 375 bytes a posting |
| A gateway renders on one goroutine, and compresses and sends on another | The two have equal work: 2.7 s each in 8 s at 520,000 postings/s |
| The audit receives on one goroutine and checks on another | |
| A gateway reads a shard's outcomes only while it has waiters | A shard leader sent 86 MB/s at 470,000 postings/s with 4 gateways, and sends 47 at 480,000 with 6 |

They were not timed apart, and the ledgers and the finder changed meanwhile. With the first, second and fourth, and four runners, the same 240,000 postings/s gave a p99 of
1.25 s and a lag of 0.6 s at most. Ledger 1's stream then fell 12 s behind at 520,000; with all five it stayed within 1.1 s
at 480,000. At 690,000 it would be 80 MB/s, more than a slow pair of machines carries.

## Fewer bytes

97 MB of ledger 1's events, on a loaded machine. Times are for each posting.

| Encoding | Bytes | Compress | Decompress |
|---|---|---|---|
| None | 879 | | |
| Snappy (chosen: every language has it) | 375 | 1.3 µs | 0.5 µs |
| S2 | 371 | 1.5 µs | 0.6 µs |
| Zstandard, fastest level | 328 | 5.7 µs | 0.7 µs |

Much of the rest is hashlocks and secrets. Leaving a leg's terms out of its later events would save more, but the audit
could then no longer check that they are unchanged. Compression is off by default, because on one machine it only costs CPU.

## Outcomes on demand

Unsubscribing while idle would lose the shard's heartbeats, from which a gateway judges an outage, and would start each
subscription with a gap. The gateway instead follows the shard's notices, which are few, and switches streams at a cursor
that it read before the first waiter's submission was sent.

## Retries

A ledger that lags 250 ms refuses postings. Each refused item had its own backoff, from 200 ms to 3 s, while new items went
at once, so the oldest postings had the fewest chances and some took 17 s.

| Option | Verdict |
|---|---|
| A shorter backoff | Multiplies the load under a real overload, and is as unfair |
| Queueing in the gateway | Holds memory for every client, and takes the quick refusal from those that shed load |
| One queue for each pipeline | An overloaded ledger would delay the other 13 |
| A queue for each ledger, oldest first, with a window that halves on a refusal | Chosen |

With ledger 1 refusing at times during 40 s at 520,000 postings/s, the slowest sampled posting took 2.8 s. The old backoff was
not run on those machines. Two mistakes:

- `OVERLOADED` also reports one debtor's limit of open obligations. Those refusals would have filled the window, and held back
  every other debtor. A result with a cursor comes from the state machine, and keeps the backoff of its own item.
- The window's minimum was 128. In a five-minute run ledger 1 then got almost no postings for 2-4 s at a time, most
  likely because one episode halved it six times. The minimum is now 2,048, and the pause doubles instead.
