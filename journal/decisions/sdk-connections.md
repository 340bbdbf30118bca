# How the SDK selects, watches and leaves a gateway

## Problem

With two addresses, each client pinged every 250 ms and disconnected after 1 s of silence. 10,000 clients saturated the gateways, all timed out, and their
handshakes kept the gateways saturated. All began at the first address. Four ordinary networks failed too:

- A partitioned gateway stayed ready, so a load balancer kept it.
- One name for two gateways stayed on the frozen one.
- A name's lookup counted towards a timeout of 1 to 5 s, and each retry began it again. The same stopped nodes, at 3 s.
- `HTTPS_PROXY` was ignored, and an import never ended behind nginx, whose default `client_max_body_size` of 1 MiB covers a whole stream.

## The conflict

A frozen gateway sends nothing, so only an expected message that fails to arrive reveals it. To leave in 3 s, an idle client needs one message in 2 s.
For 40,000 clients that is 20,000 a second, or 0.6 cores at 30 µs each, which is above the whole budget of 0.5. No design has both.

| Option | Idle stream leaves a frozen gateway | Cost |
|---|---|---|
| Pings every 250 ms | 1.3 s | 160,000 pings/s at 40,000 clients |
| One long interval | 7 to 12 s, also for 10 clients | None beyond the streams' progress |
| A request that the gateway holds open | Never; it reports only a partition | A goroutine and a stream for each client |
| **The gateway sets the interval from its number of streams** | Under 3 s up to about 400 streams, then under 8 s | At most 250 probes/s, and none from 1,250 streams |

A probe is `HEAD /readyz`, not an HTTP/2 ping. It passes through a proxy that would answer a ping itself, and its answer carries readiness and the next interval.
The first budget was 1,000 probes/s, from a guess of 60 to 100 µs for each. They took 160 µs on a busy machine, so four gateways spent 0.66 cores on 2,000 idle members.
At that price the gateway's own pings every 15 s would take 0.4 cores, so they are now 2 minutes apart.

## Design

- **A call that awaits an answer is probed after 750 ms,** whatever the interval. With 1 s, the probe that first saw a partition came at 3.0 s.
- **A client leaves only for a gateway that has answered as ready while its own is still silent.** If all are slow, nobody moves. Timeouts have jitter, and grow with the last
  measured latency. The same address counts as another gateway after 2 to 4 s, since it may be a load balancer. Without any replacement, a connection ends after 8 to 16 s.
- **A gateway reports its own partition.** After 2 s without a ledger's answer it is not ready, and ends its streams once, which costs nothing until then. It counts
  sleeps, not time, so a lack of CPU does not pass for a partition. It still serves calls, because a cycle's outcome and the cluster's status need no ledger.
- **Dials are shared, and never cancelled.** The next endpoint is tried beside one after about 1 s, and a third after 4 s more.
- **Lookups are outside every timeout,** and the last result serves while the nameserver is slow (`base/dnscache`). Each IP address is an endpoint.
- **A pipeline halves its stream's size after a reset,** and continues on a new stream while the old one awaits its results. HTTP 413 alone would not do,
  because a proxy cannot send it after the response has begun. Always staying under 1 MiB would cost the fastest writers tens of handshakes a second.

`http.ClientConn` replaces the pool of `http.Transport`, which dialled once for each waiting request and could not be told to drop one connection.

## Measurements

Two ledgers and two gateways as processes, and all clients, on 4 cores of a shared machine. Seconds from the fault of the first gateway until the median and the last
client had a message or an answer again; one run each, with the probe of a call still at 1 s.

| Idle streams | Frozen: streams | 20 calls | Killed: streams | 20 calls | Partitioned: streams | 20 calls |
|---|---|---|---|---|---|---|
| 50 | 1.3, 1.7 | 1.5, 1.7 | 0.4, 0.4 | 0.1, 0.1 | 1.7, 2.0 | 2.4, 2.5 |
| 350 | 1.8, 2.6 | 2.1, 2.2 | 0.2, 0.3 | 0.2, 0.2 | 2.2, 2.3 | 2.3, 3.0 |
| 3,000 | 4.2, 7.2 | 2.1, 2.3 | 1.2, 1.5 | 1.0, 1.2 | 2.9, 4.8 | 3.0, 3.0 |

In three sites at 20/70/80 ms, a stream on the gateway of a partitioned site stalled for 1.8 s, where it had been 12 s.

`cervane bench members --participants 10000 --rate 200 --duration 24s` with 3 ledgers of one replica and four gateways, on the same 4 cores, one run: all members were
connected after 12.5 s, and every stream had caught up 6.5 s after a gateway was killed. Idle, the gateways took 0.25 cores. At 2,500 streams each they get no probes, so that is
the price of [the streams' progress](connected-members.md). It extrapolates to 1 core for 40,000, which misses the target.

**What failed.** 40,000 clients that began at one instant in five processes on those cores did not connect within two minutes; under 10,000 did, in two runs. The clients took
over 3 of the 4 cores, so their own handshakes timed out. Three changes followed, whose separate gains were not measured: the delay after a failed handshake doubles up to 4 s for each
endpoint instead of 1 s, a third parallel dial waits longer, and an unanswered probe wakes its goroutine every 400 ms instead of 50. The second run had the first two.
A third run, with all three and paced starts, had not ended after 220 s, so no figure for 40,000 comes from these cores.

## Left

- Clients do not move back to a gateway that has returned, so it fills only with new ones.
- A gateway that reaches some ledgers is ready. It cannot tell a partition from their outage, so its clients move on `UNAVAILABLE` or after 12 s.
- Behind a proxy that spreads requests without health checks, a probe can describe another gateway than the calls use. The client then reconnects without need.
- Calls from a gateway to a finder are not relayed. With finders at two sites and one link cut, each gateway still reaches one, and asks the standby after 1 s. This is read in the code.
