# A majority sets a group's pace

## Problem

A follower with a growing backlog throttled its leader. On [24 machines](../measurements/where-the-time-goes.md#what-stands-in-the-way), one follower that lost half of its CPU time
delayed its ledger's postings by 10 s. The throttle also undid each transfer of the leadership: the slow machine went on setting the pace as a follower.

## Options

| Option | Verdict |
|---|---|
| No throttling | With two slow followers, the leader has no successor that is up to date |
| Throttle once a follower is a minute behind | The same 10 s return after a minute of a longer fault |
| Throttle if one follower is slow and the other is absent | It protects no failover, because the next failure ends the quorum |
| **Throttle only if a majority is slow** | Chosen. It needs no new message, so followers of release 0.5.0 count too |

A slow follower still stores and acknowledges each entry, so it remains part of the quorum. Its memory is bounded by the 64 MiB that Raft releases. The rest waits in its log.

| Bound on that log | Verdict |
|---|---|
| The follower refuses appends, until Raft sends a snapshot | The group has no spare for its commits meanwhile, and none at all during a long transfer |
| Raft's own snapshot | Raft ignores one whose entries the log has, and installing it would discard acknowledged entries |
| A snapshot after a fixed lag | A snapshot holds the whole history, which can be a thousand times the backlog |
| A snapshot that replaces only the state and the history, once it is smaller than the unapplied log | Built in 5deef03b, and removed: its installation [blocked votes and appends](../bugs/replication/backlog-skip-blocks-failover.md). It never applied to a ledger with a long history |
| **None** | Chosen at first. [Refusals at half of the free disk](../bugs/replication/slow-follower.md#a-bound-on-its-log) came later |

## Who else follows a replica

| Consumer | Finding |
|---|---|
| Streams of gateways, finders and watchers; the log archive's feed | Only the leader serves them |
| Reads on a follower | They waited 750 ms before the client went elsewhere for 10 s. A follower with that backlog now refuses at once |
| An election | A follower with a backlog campaigns up to 600 ms later. If only it has the last entries, it now campaigns at once, and transfers the leadership at its first tick |
| A graceful stop, a slow disk, a leader that receives nothing | Each chose by the length of the log on one machine, and now prefers a follower that does not lag |

## Results

`tiered --rate 35000 --participants 40000` with two ledgers on three cores of a shared machine. One replica of ledger 1 ran alone on a fourth core, of which a real-time process took a share in periods of 50 ms
for 20 s. A patched build enabled transfers on one host. The code still skipped backlogs, but no run did so. Each figure is from **one run**, and every audit passed. "Before" is d06a99d2; some later runs include other changes of the same day. Without a fault the p99 is 1.0 s.

| Case | p99; worst second, before | After |
|---|---|---|
| A follower with 84% withheld | 1,442; 2,051 ms, with 126 refusals | 1,047; 1,329 ms, but it hardly lagged in that run |
| With 87%, in the 12 s before the next two faults | Up to 3,503 and 3,477 ms in a second | Up to 1,054 and 1,014 ms |
| With 91% | Not run | 1,053; 1,321 ms. It lagged by 11 s, and caught up in 3 s. No snapshot was smaller than that backlog |
| With 87%, and the leader killed | 4,275; 4,655 ms | 2,029; 2,299 ms |
| With 87%, and the leader paused for 4 s | 6,195; 6,799 ms | 2,147; 2,517 ms |
| `ledger-takeover`, nobody slowed: p99; maximum | 1,167; 1,421 ms | 1,119; 1,350 ms |
| `failover`, the same | 1,250; 1,716 ms | 1,259; 1,667 ms |

The follower that was up to date won each election, so a failover beside a lagging one was no slower than before. Until the old leader returns, every commit needs the slow machine's acknowledgement.

The simulation has no slow follower. A patched one, with 1,834 skipped backlogs in 40 seeds of each kind, found no violation of safety. It did not reveal the outage.

## What still stands in the way

- **Two slow followers.** The leader moves to the fastest machine, so its followers are the slower two. On 24 machines at 1.1 million postings/s both were 90-100% busy, and ledger 1 refused work in 10 of 64 seconds.
  In six of those, the faster one had under 40 entries queued, so its surcharge had probably made it ask. A request now needs a queue of over a second. That change was tested only in lockstep.
- **A slow or hung follower stays behind**, and [is not ready](../bugs/replication/slow-follower.md). A snapshot would have to be installed outside the log's write loop.
  It also holds the whole history: sending only the part since the follower's position needs files that replicas share.
- If the only follower that is up to date fails together with the leader, the group waits for the other's backlog.
