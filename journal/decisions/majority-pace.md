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
| **A snapshot that replaces only the state and the history, once it is smaller than the unapplied log** | Chosen. The log is bounded by about the data's size, and transfers at most double the follower's traffic |

## Who else follows a replica

| Consumer | Finding |
|---|---|
| Streams of gateways, finders and watchers; the log archive's feed | Only the leader serves them |
| Reads on a follower | They waited 750 ms before the client went elsewhere for 10 s. A follower with that backlog now refuses at once |
| An election | A follower with a backlog campaigns up to 600 ms later. If only it has the last entries, it now campaigns at once, and transfers the leadership at its first tick |
| A graceful stop, a slow disk, a leader that receives nothing | Each chose by the length of the log on one machine, and now prefers a follower that does not lag |
