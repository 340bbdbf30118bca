# Serving every member at once

## Problem

The benchmarks used a few bulk streams. Real members each hold a connection and an event stream, and post one debt at a
time. At 93efd433, 40,000 idle members on 14 ledgers took 15 GiB and 4.5 cores of gateways, and 16,000 offered posts a
second collapsed to 2,000. For each member and ledger, a stream had two goroutines, two initial queries, a timer and a
write every 5 s. Nothing refused a handshake or a call, so clients timed out on work that had been done, and retried it.

## Streams

- A stream has one goroutine and one timer. A ledger's follower has another goroutine only while it catches up.
- All ledgers' progress shares one write. A new message with every cursor was the first plan. It would have saved 13
  encodings of about 0.5 µs out of the 54 µs of a report, and only for new clients, so the API did not change.
- One linearizable read answers every stream that starts within 20 ms, and also says which of those members the ledger
  has as unresponsive. A ledger of 0.4.0 omits that list, which reads as "check each member", so no fallback was needed.
- Each subscription keeps its latest 16 MiB of journal records, chained by a hash of the participant's name. A stream
  resumes from there, and a slow reader's dropped queue is refilled from there. The history is read only for older
  cursors, for partial ones and for batches above 512 KiB. A follower queues nothing while it reads history.
- A standby gateway has no subscription, and so no window, exactly when the members of a dead one arrive. Permanent
  subscriptions would make every ledger send its journal to every gateway, also in bulk runs without a stream. The
  window is instead extended backwards, once, when 32 streams follow the ledger.
- The window cannot know which cursors an accepted loss has undone. A subscription therefore ends at a step of more than
  32,768 cursors, and its followers ask the ledger.
- A busy gateway lets a member's events wait up to 250 ms for each other. A member of a chain gets about six events in three
  bursts. An agent, which is any member whose leg has awaited its lock, never waits.

## Admission

The signal is the time that a byte waits in a pipe. A limit on concurrent calls does not follow the processor, because a
post mostly waits for its commit, and the fan-out of other gateways' posts is no call at all. Go's run queues miss the
backlog too: a saturated process polls the network rarely, so its input waits in the kernel.

| Work | Admitted below a lag of | Otherwise |
|---|---|---|
| A call of a member with many in progress; with few | 30 ms; 90 ms | Held for up to 0.6 s, then `OVERLOADED` |
| The start of an event stream | 200 ms | The same |
| A TLS handshake, at most 1,000 a second for each thread | 200 ms | Newest first; closed after 0.6 s |
| A lock, a claim, an operator's call | Any | |

A refusal costs a good part of an accepted post, because HTTP/2 and the token are most of both. With a back-off for each
call, 40,000 surplus posts a second that are each tried five times would take more than the 8 cores (an estimate). The
refusal therefore has `retry_after_ms`, and the SDK pauses all calls of that client and then releases them one more with each
answer. Refusals are then bounded by the number of members, and not by their backlog. Holding a call before the refusal
slows down clients that ignore the field.

The first version asked for 1 s, which the SDK doubled up to 4 s with each refusal. One gateway thread with 5,000 members, on
a busy machine, then carried 1,250 posts/s, but only 840 of an offered 3,760, and 675 once the offer was back at 1,300. It
still refused 1,400 calls a second, because each success reset the doubling, and it wrote each member's events four times a
second. The gateway now asks for 6 s beyond 50 refusals a second for each thread, and lets events wait 1.5 s meanwhile. In
one run with the same cost in the steady state, the two figures rose to 1,070 and 860, and the refusals halved. That is
no collapse, but it is no recovery either while the offer stays at three quarters of the capacity; see the last wrong guess.

## What a member costs

Profiles of one gateway with 6,000 to 8,000 members, on four cores of a busy machine:

| | Cost | Of which |
|---|---|---|
| Idle | 54 µs every 5 s | 30% the system call, 12% encoding, and most of the rest the four goroutine switches of a write in net/http |
| Connecting | 1.4-1.8 ms | 25% the TLS handshake, 10% the token's signature |
| A post with its settlement and six events | 0.7-0.8 ms | 20% system calls, 13% the connection's goroutine, 11% the unary handler, 16% the stream's handler, 7% rendering, 8% collection |
| Memory | 79 KB | 37 KB live heap, 12 KB of its fragmentation, 22 KB in three stacks |

The roofline for a post is about five system calls of 15 µs and 30 µs of rendering and routing. The distance is net/http's
HTTP/2 server: each frame passes through three goroutines, and a gRPC response takes three writes. The profile is flat
otherwise. A server with one goroutine for each connection might save 40% of the time and 25 KB. It was not built: it would
be a hand-written parser of anonymous input, with its own flow control and defences.

| Change, by itself | Gain |
|---|---|
| The handshake on a goroutine of its own | Stacks fell from 32 to 22 KB a member. Three forced collections had not shrunk them: Go halves a stack only if under a quarter is in use |
| An idle heap may grow by 10 s of allocation, instead of doubling | The heap's goal fell from 456 to 290 MiB with 6,000 members |
| Reusing decoded events | Not kept. It was worth 3%, and its strings would alias a buffer that holds other members' events |

## Results

`cervane bench members` on 2942d73c, on a quiet machine with 32 cores that also ran the clients, with the standard profile.
A row is one run unless it says otherwise. A process could open 20,000 files, so two gateways could not be tried with 40,000 members, nor three
with 100,000. No run of 93efd433 alternated with these; its figures above are from another machine.

| Flags | Outcome |
|---|---|
| `--duration 56s --rate 950`, three runs | Connected in 12-18 s. Idle: 0.65, 0.68 and 0.69 cores; 3,480-3,520 MiB. At 4,000 posts/s, 3.8-4.1 cores and a p99 of 728, 516 and 739 ms. Of 12,000, 10,668, 11,353 and 11,428 were acknowledged, with a p99 of 9-12 s; 7 to 14 s after that it was 0.9-2.6 s. The streams caught up 16.7, 16.7 and 15.6 s after the kill. All 2.3-2.4 million events of each run matched, and the audits passed |
| `--duration 56s --rate 1900` | Idle: 0.57 cores, 3,516 MiB. At 8,000 posts/s, 5.8 cores and a p99 of 1,096 ms. Of 24,030, 9,372; of the 8,091 after that, 8,858, with a p99 of 29 s. After the kill, 1,525, and the streams caught up in 37 s. All 4,934,238 events matched, and the audit passed |
| `--duration 64s --rate 2850` | Connected in 11.4 s. Idle: 0.64 cores, 3,578 MiB. Of 11,967 posts/s, 11,185 were acknowledged on 6.1 cores, with a p50 of 519 ms and a p99 of 11 s. Of 35,747, 7,356; of the 12,094 after that, 7,732. After the kill, 1,550, and the streams caught up in 46 s. All 5,656,887 events matched the ledgers' streams, and the audit passed |
| `--duration 64s` | One gateway of four accepted 1,900-3,400 of its 5,000 posts/s. At three times the offer, the clients' processes grew to 26-28 cores, the gateways got under one each, and the streams broke. It had not recovered after three minutes, and was stopped without a verdict |
| `--duration 48s --rate 100 --participants 100000 --set gateway_count=8` | Connected in about 35 s. One idle gateway with 12,248 members had 1,034 MiB and 0.2 cores. Under 1,260 posts/s its one thread lagged 1.3 s, the clients then took 25-28 cores, and the streams broke. Stopped without a verdict |

### Still open

[The framed protocol](framed-protocol.md) took these up.

- A post costs a gateway about 550 µs, and the target needs under 400. The profile is the one above.
- At 4,000 posts/s the surviving gateways had most of the moved streams about 8 s after the kill, so the 16 s are a tail.
  Not verified: that is the SDK's back-off after a connection that the paced listener has closed.
- An overload outlasts its cause while the offer stays near the capacity.
- Both collapses followed a lag of about a second, and in both the clients' processes then took the whole machine. Not
  verified: a collection of a 1 GiB heap on one or two threads causes that lag, the SDK's probes take it for a frozen
  gateway, and its searches for another one are a storm of handshakes. With clients on their own machines, that storm
  would meet the paced listener and not take the gateways' cores. That has not been measured.
- The gain of the 250 ms delay by itself has not been measured.

## Wrong guesses

- The first benchmark opened all 40,000 streams in one instant. The load generator's own backlog of handshakes then exceeded
  its clients' timeouts, and each client also dialled every gateway, which exhausted the open files. On four cores that
  the clients shared with the cluster, 40,000 never connected, even paced. The case now paces the first connections, and
  leaves the storm to the killed gateway.
- 2,000 idle members cost 0.66 cores, more than the target for 40,000. The SDK's probes had been budgeted at 30 µs and took 160.
- Overload makes each accepted post dearer. Refused posts break the planted chains, the finder nets what is left in small
  cycles, and a post then has 16 events instead of 6.

A client of 0.4.0 with several addresses still pings four times a second. 2,000 of them cost 0.63 cores while idle, resumed
5.4 s after their gateway was killed, and missed no event.
