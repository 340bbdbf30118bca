# Failover, slow followers and the replica's CPU under load

All figures are from the shared 32-core machine at a load average of 30 to 140, and from one run unless stated. They rank
the options; they are not the cluster's figures.

## Where a failover's time goes

A trace of a shard's new leader at 45,000 cycles/s:

| Step | Time | Change |
|---|---|---|
| Detecting a pause or a power loss | 600-800 ms | None at first; see [silent-leader.md](../decisions/silent-leader.md) |
| Election to the driver's first useful step | 250-290 ms | The idle wait had left one thread; threads are now added at the election |
| Of that, the first answer from a ledger | 196 ms | It was 42 TLS handshakes; a shard's followers now stay connected |
| The burst on ledger 1 | Lag of 320 ms, then refusals | A lag of 1 s is admitted for 3 s, and 250 ms after that |

A refusal costs the client's backoff, which is far longer than the queue that it avoids. A limit of 1 s at all times
would put 1 s into each of a cycle's phases under a lasting overload, hence the two limits. Two side-by-side runs with 8 s of
competing load did not separate the limits: p99 7.8 and 7.5 s with them, 6.3 and 9.4 s with 250 ms alone.

At 80,000 postings/s, the longest latency after a paused shard leader was 6.2, 2.6 and 2.9 s before (2.0 and 1.4 s without a
fault) and 2.9 s after (1.9 s without), with the driver's changes included. The 6.2 s coincided with other load.

Two more rules came from reading the code, and have tests that fail without them. A follower with a backlog could win an
election and then serve nobody until it had replayed, so it now campaigns later. After a stall of the whole machine both
followers campaigned before reading their sockets, so a timer that fires late is extended once.

Wrong guess: that the demo's slowest cycle, 13.4 s, came from its two failovers. Its payer had no cash on ledger 5 until
another cycle paid it, 12 s later. From the funding event the slowest cycle takes 1.7 s, which the demo now prints.

## A slow follower

Raft acknowledges an entry when it is on disk, so nothing slowed a leader whose follower applied a quarter less.

| Option | Verdict |
|---|---|
| The follower withholds acknowledgements | The other follower completes the quorum. With that one down, a hung state machine stops the group |
| The leader limits each follower's lag | A follower that returns from an outage stops all new work until it has caught up |
| **The follower asks for 75 ms of refusals while its backlog grows** | Chosen. A dead one cannot ask, and a hung or recovering one does not |

The first version passed its tests and failed on a cluster, where a follower was stopped and resumed 20 times a second: it
fell 226 entries (8 s) behind. Clients resend what was refused, so throttling hardly lowered the rate of the log, the
follower judged itself less than half as fast as the group, and it forgot its backlog. It now compares the plain rates, and keeps
its backlog while it has throttled lately. Side by side at 90,000 postings/s, the follower stayed within 37 entries and
ready, against 83 and not ready without throttling.

A follower at 30-50% of the log's rate still falls behind, by design: the group kept a p99 of 1.2 s meanwhile.

## CPU outside Apply

Ledgers and shards at 150,000 postings/s: Apply 54%, network 12%, history's background work 8%, snapshots 7%, the log 4%,
the collector 3%. Old and new side by side at 60,000 postings/s, in CPU seconds of 14 s:

| Change | Measured in | Before | After |
|---|---|---|---|
| Direct I/O, and no zeros after large batches | Log writes | 5.9 | 4.0 |
| Entries decoded without a copy | Decoding | 0.8 | under 0.3 |
| A busy member defers its snapshot by 96 MiB | Snapshots | 1.8 | 1.3 |
| Up to seven TLS records in one system call | Socket writes | 3.3 | 3.0 |
| gRPC messages decoded with one copy | Receiving | 2.9 | 3.3, so no gain was shown |
| All | Outside Apply | 37.7 | 34.1 |

- Direct I/O alone took 400 KiB batches from 1.4, 1.9 and 1.8 ns a byte to 0.8, 1.3 and 1.6. It gained nothing at 48 KiB, so
  only a segment that follows large batches uses it. A follower that catches up on such a segment costs reads from the device.
- The earlier attempt to batch TLS records blocked `Close` behind a stalled write. `Close` now closes the socket without an alert.
- Snapshots are deferred on every busy member, not on the leader alone: followers were as busy, and can now throttle it.
- A profile-guided build gained nothing in two side-by-side runs (+2% and -3% of CPU), and takes 4 CPU minutes.
- Framed TLS was not built: all of the network is 12%, and most of that is encryption and the kernel.
- Subscriptions from followers were not built. They would take two thirds of ledger 1's outgoing bytes off its leader, but a
  follower applies an entry up to a batch window later, and its pause would then delay the finder.
