# A framed protocol for members' calls

## Problem

After [the first work on connected members](connected-members.md), a single post cost a gateway 550 µs, and the target of 20,000 a
second on 8 cores needs under 400. Most of it was net/http's HTTP/2 server, in which a frame passes through three goroutines and a gRPC
response takes three writes. An overload outlasted its cause, and 60,000 posts/s or 100,000 members ended in a collapse.

The roofline of a post with its six events is one read of 15 µs, three writes of 15 to 28 µs on loopback, and 30 µs of rendering and
routing: 90 to 130 µs.

## Options

Only the last one was built. The others' figures are estimates from the profile.

| Option | Verdict |
|---|---|
| One bidirectional gRPC stream for all calls | It passes proxies, but keeps three goroutines and 50 KB for each connection, and four switches for each write |
| A hand-written HTTP/2 server | It would help every client, but is a large parser of anonymous input, with HPACK and two levels of flow control |
| A small multiplexer below `http.Handler` | No second dispatch, but Connect and the HTTP wrappers stay: about 260 µs |
| **A small multiplexer below the methods, selected by ALPN** | No header, request object or connection-level window. A proxy or a 0.4.0 peer selects HTTP/2 in the same handshake, so no fallback is written |

## Design

- A request is one frame of at most 16 KiB. Larger requests, pipelines and the operator's bulk streams stay on HTTP/2, on other connections, so the
  gateway needs no flow control for its input. A response has a window of 4 MiB for each call.
- The token is sent only when it changes. Each call still passes `admitCall` and `resultInterceptor`, which HTTP's calls use too.
- The dispatch table comes from the generated handler, so a new method needs no code. Unary methods are called by reflection.
- A call's goroutine writes its response and its end in one system call. The reader answers probes itself.
- The SDK's side is an `http.RoundTripper` below Connect, so its pool, retries and errors are unchanged.
- A client behind `HTTPS_PROXY` stays on HTTP/2, because net/http does not return the tunnel.

## Why an overload did not end

The guess in the first journal was a storm of reconnections. A profile of the old gateway confirmed one: with a single address and no failure, TLS
handshakes were 11% of an overloaded gateway, beside 17% of collection assists. The SDK's search now waits 0.5 ms longer for each stream of the silent gateway,
up to 3 s, so such a gateway can pause for 2 s without one. The price is that a frozen gateway with 6,000 streams is left up to 3 s later.

That was not the main cause. With the framed protocol and that delay, 60,000 posts/s still collapsed, and there were four more.

| Cause | Evidence | Change |
|---|---|---|
| A call was held only after its session had begun. Once the lag made the poll of revocations late, each call polled for it every 10 ms, for 3 s | `admitCall` 42% and collection 42% of a gateway that accepted 24 to 230 posts/s; its memory rose from 0.9 to 3.1 GiB | A call is scheduled before anything else, and waits in a queue without a goroutine. The wait for the poll is a notification |
| The lag shows a call's work late. The first rate law, 5,000 × (40 ms / lag)² without a limit, admits 1,800 calls before the lag reacts | The lag alternated between 40 and 1,000 ms, and the posting limiter refused the bursts | At most 7,000 calls a second for each thread, and a reference of 25 ms |
| A pause of 1 s, on the guess that a framed refusal is nearly free | 6,400 refusals/s on a gateway. A refusal is a read, a write and a goroutine, about 75 µs | The pause grows with the refusals' backlog, from 1 to 6 s, so they stay near 750 a second for each thread |
| A resuming stream read the ledger's history if the subscription was 2 s behind | Up to 1,600 pages/s for a gateway, and the ledgers rose from 4 to 7 cores | It waits while the subscription advances |

Events cannot be refused, and an overload raises them from 6 to 14 for each post, because refused posts break the planted chains. Their decoding now reuses its
messages, and a record looks each party up once.

The load generator was part of the old measurement: five workers with 32 threads each, whose collections took the machine. They now share two thirds of the
cores, at a lower priority.

## A starved gateway

A gateway whose sleeps of 100 ms are 60 ms late for 4.5 s, while it uses under a quarter of its threads, says so in its answers to probes. A saturated one does not,
because its clients would bring their load along. A client with calls in progress probes at the gateway's interval, at most every 3 s, which also limits the moves to 250 a
second. It leaves only for a gateway that is ready and not starved. Failing `/readyz` instead would let a load balancer remove every gateway of a busy machine.
An idle stream stays until its client's next call.

## Results

`cervane bench members --duration 56s` on a machine with 32 virtual cores that also ran the clients, one run for each row, with new seeds. No run of an
older release alternated with these; its figures are in [the first journal](connected-members.md#results). "Overload" is the acknowledged rate at three times the
offer, and "after" that of the next 14 s. Each run that ended passed its audit.

| Build | Offer, posts/s | Idle | Steady: cores, p99 | Overload | After | Streams resumed |
|---|---|---|---|---|---|---|
| The protocol and the search delay | 20,000 | 2,177 MiB, 0.55 cores | 6.4, 938 ms | 17,760 | 7,923 | 52 s |
| With the queues, the first rate law and reused messages | 20,000 | | about 6.2 | about 14,000 | about 12,000 | Stopped after 230 s |
| All changes | 20,000 | 2,955 MiB, 0.47 cores | 6.2, 843 ms | 23,749 | 16,171 | 30 s |
| The same, with the gateways pinned to 8 cores | 20,000 | 2,184 MiB, 0.50 cores | 6.3, 736 ms | 28,494 | 18,153 | 28 s |
| All changes | 12,000 | 2,342 MiB, 0.48 cores | 4.7, 509 ms | 29,716 | 15,933 | 19 s |
| The first build, with 100,000 members on 8 gateways for 40 s | 10,000 | 4,405 MiB, 1.17 cores | 5.4, 1,073 ms | 15,165 | 13,770 | 25 s |
| The second build, likewise | 10,000 | 4,883 MiB, 1.16 cores | 5.5, 632 ms | 21,200 | 17,761 | 15 s |

The second row's rates are four times those of one gateway. The host withheld 220 to 340 s of CPU time in the second and third rows, and under 60 s in the fourth and fifth.
The damping, the pauses, the wait for the subscription and the workers' priority came together, so their separate gains are not known.

A post costs 315 µs. Writes to members are 30% of that, distributing events 15%, reading requests 8%, and the messages to the ledgers 8 to 12%.

## Still open

[The work on recovery](overload-recovery.md) took up the first two.

- An overload outlasts its cause. Clients retry their backlog for 15 s, and a post then has 16 events, so the capacity is 16,000 to 18,000 posts/s, with
  37% of the time in distributing events. The gateways stay responsive, and catch up within seconds of the last retry.
- The benchmark kills a gateway while that backlog lasts. Resuming streams then took 55 to 60% of a gateway, nearly all of it in scanning the window's records, which are
  large under overload. With 16,384 buckets, a member also scanned the records of 2.4 others. There are now 131,072, which should save 60% of those scans; no run has measured it.
  The next step is an index of each member's offsets within a record.
- With 100,000 members, the limit on open files required eight gateways instead of three.
- A kill under steady load alone, and the scenario `slow-client-site`, were not run.
