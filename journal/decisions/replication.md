# Replication: overlapping Raft with the commit delay

## The problem

A cycle passes through several ledger commands in sequence, so the p99 target of 1 s leaves about 12 ms per command
above the commit delay. And 45 replicas should need about 3 cores at the required peak. The prototype had shown that CPU
follows Raft rounds and not commands: 4.9 cores with 10 ms batches, 8.7 with 5 ms. Longer batches save CPU and cost
latency, so the two targets seemed to pull against each other.

## Options

They do not have to. A command must wait 20 to 250 ms anyway, and nothing requires it to wait *outside* the log. That
separates the granularity of entries (latency) from the frequency of rounds (CPU).

| Variant | When a batch is proposed | Commit-only appends and redundant heartbeats |
|---|---|---|
| plain | When its delay has passed | Sent, as etcd's Raft does |
| hold | When its delay has passed | Dropped |
| eager | When it is sealed; applied when due | Dropped |
| unfiltered | Up to half of the delay later, with the other sealed batches; applied when due | Sent |
| **chosen** | As unfiltered | Dropped |

Raft messages in one second with 1,000 commands and a 10 ms window, counted in the lockstep harness of
`core/core_test.go`, whose messages and writes take 1 ms. The 250 ms column includes the first delay, in which `plain` and
`hold` propose nothing.

| Variant | Delay 20 ms | Delay 250 ms |
|---|---|---|
| plain | 826 | 650 |
| hold | 394 | 310 |
| eager | 400 | 400 |
| unfiltered | 440 | 118 |
| chosen | 200 | 42 |

`BenchmarkOpenLoop`: three members and the client in one process, loopback without TLS, real fdatasync, 500 commands/s,
each in a message of its own. Three alternating runs of 2 s, as ranges. The 32-core machine had a load average of about
100, so the CPU figures are noisy. Latency is above the commit delay.

| Variant | Delay | Cores | p50, ms | p99, ms |
|---|---|---|---|---|
| plain | 20 | 0.53-0.57 | 7.5-8.1 | 14.2-15.0 |
| hold | 20 | 0.38-0.52 | 7.8-8.0 | 14.9-15.6 |
| eager | 20 | 0.42-0.49 | 6.3-6.8 | 11.8-12.9 |
| unfiltered | 20 | 0.41-0.45 | 6.3-6.6 | 12.0-13.3 |
| chosen | 20 | 0.39 | 6.2-6.4 | 11.8-12.8 |
| plain | 250 | 0.42-0.57 | 8.1-9.4 | 14.5-86.6 |
| hold | 250 | 0.38-0.50 | 7.9-8.5 | 13.5-15.8 |
| eager | 250 | 0.42-0.49 | 6.3-6.8 | 11.8-13.2 |
| unfiltered | 250 | 0.29-0.36 | 6.0-6.3 | 11.9-12.6 |
| chosen | 250 | 0.27-0.34 | 6.0-6.3 | 11.6-12.9 |

Each change alone: replicating early takes the Raft round, about 1.7 ms, off the latency (hold against eager). Sharing
rounds divides the messages by 2 to 10 (eager against chosen), and the filter by 2.2 to 2.8 (unfiltered against chosen).

**A wrong guess:** that CPU would fall with the message count. Fifteen times fewer messages saved only 40% here. The rest
does not depend on Raft: the clients' own messages, and one wake-up, apply and reply for each entry. In a profile of the
42 ledger processes under `cervane bench peak` (2.4 cores, busy machine), applying entries was 31%, gRPC's socket reads and
writes 26%, the Go scheduler 14%, the log 8% and the Raft core 6%.

## What it costs

- An entry's time is fixed up to one delay before it is applied, instead of one round before. If the quorum is lost in
  between, the entry commits late with its earlier time. The refund guard is indifferent, because watermarks follow log
  order. Without the guard, such an outage counts against the stagger in either design.
- "Committed" no longer means "has taken effect". A linearizable read that waited for the commit index, as Raft's
  ReadIndex suggests, would wait out the delay. It waits only for the entries that are due; the others have been
  acknowledged to nobody.
- A new leader is ready one delay after its election. It admits commands at once, so only queries and hooks wait.
- Followers learn of a commit with the next append, up to 100 ms later. Subscriptions therefore go to the leader.

## Elections

etcd's Raft times elections in ticks, with a global random source. The core never ticks a follower, and calls
`ForgetLeader` and `Campaign` from a deadline of its own. A seed then replays without replacing the process's random
source, and a follower can campaign as soon as the leader's stream ends. `BenchmarkFailover`, 12 runs each, from the
failure to the next reply:

| Failure | Median | Worst |
|---|---|---|
| Crash: the stream ends | 47 ms | 55 ms |
| Silence | 667 ms | 786 ms |

Clients hold a stream to every member, on which a new leader announces itself. A client that discovered leaders by its
own timeout would need one longer than the longest commit delay, on top of the election timeout.

## What failed

- **A fixed election timeout.** Under the race detector, one 8 MiB command took longer than 600 ms to deliver, and the
  heartbeats waited behind it. Each new leader drew a resent copy, so the group changed leaders about once a second, and
  the test took 14 to 39 s. A starved machine can do the same. The timeout now doubles while leaders keep changing; the
  test took 11 s in the one run made afterwards.
- **`ClientConn.ResetConnectBackoff`**, to answer a restarted peer sooner. In gRPC 1.85 it iterates over a map outside
  the lock, which the race detector reported. A short reconnect back-off does the job.
- **Calling a leader ready after Raft's empty first entry.** That entry has no time. A new ledger answered a status query
  with time 0, the coordinator measured a clock offset of minus 57 years, and the first cycle got a timeout in 1970. A
  leader is now ready after its first stamped entry, which also gives a read after an outage the present time.
- **Relying on gRPC's keepalive.** After a one-way partition between machines, the server had dropped the connection and
  a subscriber, which writes nothing, stayed silent for 5 s more. Subscriptions now reopen after 1.5 s of silence.
