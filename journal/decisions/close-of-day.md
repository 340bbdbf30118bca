# Close of day

## Problem

A statement cut at a time could show a cycle's receipt without its payment: the legs are claimed up to a second apart, or minutes
after a failure, on clocks that differ by up to 4 s. Statements also expired with the history, after 7 days, so no month added up.

## Which day a cycle is in

| Option | Verdict |
|---|---|
| Pause the ledgers, drain, and cut, as a backup does | Exact, but settlement stops, and one cycle in doubt stops it for as long as a ledger is down. |
| Find a consistent cut in the journals afterwards | No change to the protocol, but a member cannot tell from an event which day it is in. |
| The shard writes the date into the terms | Chosen. It costs two bytes in each command, and every ledger already agrees on the terms. |

The next business date is unknown at a close, because of weekends and holidays. So the terms hold the day after the latest close,
and the cycle belongs to the first close on or after it.

The first design waited until no shard had a cycle of the day. That trusts every shard to know the date, which an added or a restored
one does not, and a lost shard would block every close. The fence makes the rule local: a ledger refuses new legs of the day, and
seals it when none is open. The wait for the shards remains only so that the fence refuses nothing, and ends after 60 s.

## Negative closing balances

Between the cut-off and the fence, money of the new day could fund a cycle of the old one.

| Option | Verdict |
|---|---|
| Tell the shards before the ledgers | The first design. It made the fault rare, and added its reverse: a new day's receipt funded an old day's withdrawal. |
| Fence at the cut-off | Exact, but every cycle that is still reserving is refused. |
| A second balance in each account | It does not fit the account's one cache line. |
| A map of the later days' changes, from the cut-off to the fence | Chosen, with the ledgers told first. It is empty at other times, and refuses only the legs that need later money. |

A ledger that was added between another's cut-off and fence got its own cut-off up to a second after its first legs of the new day,
and a withdrawal of such a receipt closed at -50 in a test. Refusing those legs would need a rule on the hot path. Instead the ledger
[opens](inherited-controls.md) only after its cut-off, and ledger 1 makes every later close cover an announced ledger from the start.

## History after one close

The next close needs the journal since the last, so a single trial close stopped expiry for good. Letting that history expire would
leave payments in no statement. The cluster closes a date by itself after 8 days instead, which loses nothing.

## Where the archive is

| Option | Verdict |
|---|---|
| Files on each gateway | The default cluster has one gateway, so one disk; copying, backup and restore would all be new code. |
| Only an operator's export | Members could not fetch a month from the API. |
| History keys that never expire | A table with one such key is never deleted, and the last level is never merged, so expired keys would stay. |
| A third record stream that never expires | Chosen. Replication, repair, backup, restore and the simulation's disk faults cover it with ten changed lines. |

A gateway builds the statements, because a ledger's leader has no spare core and an entry must not take seconds. Two gateways may
build different bytes; the first seal wins, and a lease keeps the waste rare. Closing balances come from the live accounts less the later
days' payments, and not from the previous statement, so that continuity is a real check.

## Signing an export

Digests alone let anyone who can write the files rewrite them consistently.

| Option | Verdict |
|---|---|
| The authority's key | It stays with the operator, so an auditor's export could not be signed. |
| The token key | `cluster rotate --token-key` would void every archive, and members do not have its public half. |
| A gateway's key, when the day is sealed | The signature would be replicated state, which nothing can renew after a leak of that key. |
| A gateway's key, at the export | Chosen. It verifies against the `ca.pem` that every client has, and a further export renews it. |

## Numbers

Three million obligations and 40,000 members, on a 32-core machine with a load average of 80 to 130 from other work:

| Zstandard level | Close | Gateway CPU | Archive |
|---|---|---|---|
| Default | 41 s; 59 s | not measured; 55 s | 241 MB; 255 MB with operators' names |
| Fastest | 44 s | 45 s | 252 MB |

The fastest level stays. Two ledgers are built at a time, which bounds the gateway's memory and leaves its other cores to the clients.

A ledger's hot path gains one comparison for each reservation. `BenchmarkApply`, three alternating runs before and after, in ns:
reserve 2,181, 2,158, 1,886 and 2,170, 2,122, 1,877; claim 1,991, 1,974, 1,762 and 2,014, 1,965, 1,761.

Clusters that run side by side share the machine's noise. `bench tiered --rate 15000 --duration 45s`, with and without `--close-at 22s`, at
load averages of 30 to 95; CPU time of the cluster for each posting, in µs:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| No close | 247 | 245 | 242 | 248 | 233 | 231 |
| One close, of 14 to 18 s | 277 | 273 | 266 | 285 | 271 | 255 |

The p99 latency did not rise (1,107 to 1,204 ms, against 1,155 to 1,197), but the CPU time is 10 to 16% higher, not 3%: every payment is read
back from the history, rendered twice, compressed and replicated. It is 16 to 25 s for each close, which here covers the opening deposits of
400,000 firms too. Allocating and collecting entries took a third of the gateway's profile, yet encoding them from one reused message saved
only 10% (8.8 s to 7.9 s, side by side). Compression takes a quarter.

At 210,000 postings/s for 5 minutes (893378f, one run), a close at second 30 took 198 s and about 1.3 cores of the gateway. The run discharged 155,280
obligations/s at a p99 of 1,269 ms; two runs without a close gave 155,368 and 155,435 at 1,316 and 1,281 ms, on a busier host. A saturated
machine was not tried.

## What the tests found

- A restore repeated all lost writes in one log entry. A cut-off is the end of an entry, so two days' payments fell into the first.
  A repeated cut-off now ends its batch, and the gateways do not spread it to a ledger that may still repeat its own.
- The Python client could not know where a day's events start and end, because a cycle's claims lie on both sides of the cut-off.
  `ListDays` now gives both cursors.
- A statement's page token held the first closed day instead of the requested date, so a period that began on a holiday failed on page two.
- The simulation found nothing: 280 seeds had 12,350 cycles in statements, and 5,344 legs that were claimed after their day's cut-off.
