# Running and breaking 48 processes without privileges

## Ports

Several clusters start at once in the tests, and nodes restart while others open thousands of connections.

| Option | Result |
|---|---|
| Listen on port 0, close, pass the number | Any `connect` can take the port as its source before the node listens, and again during each restart. Not built. |
| The parent listens and passes the descriptor | No race, but connections to a killed node hang in the backlog instead of being refused, which changes failover. Not built. |
| **The parent binds with SO_REUSEADDR and never listens** | The kernel gives the port to nobody else, the node can listen on it, and a dead node refuses connections. |

The standard profile was ready in 0.5 s, certificates included.

## Leftover processes

Each node exits when the pipe on its standard input closes, which covers SIGKILL of the parent. A paused node cannot
read that pipe, so on Linux it also has a parent-death signal. That signal follows the parent's *thread*, so each
supervising goroutine stays locked to one. A test kills a supervisor while one node is paused.

## Network faults

Firewall rules need root, and a proxy for each link doubles the sockets and CPU of the run that it should observe.
Wrapping `net.Conn` was the first plan, but an accepted connection has no identity until its handshake, and a byte
stream cannot lose or repeat one message. So partitions are gRPC interceptors that hold a message until its link is
open, as TCP would, and loss and duplication act on whole Raft messages and commands. They exist only with
`--enable-faults`. A restarted node gets its faults in an environment variable, so a partition has no gap.

The limit: TCP stays healthy under these partitions. [separate-machines.md](../measurements/separate-machines.md) has a defect that only
a real one showed.

## Old disks

A rollback needs an old copy of a node that is chosen only when the fault starts. Copying every candidate in advance
would pause healthy leaders. The fault instead starts `value_ms` early, copies one paused node, lets it acknowledge more
entries, then kills it and restores the copy: the dangerous case, in which the disk lacks entries that were counted
towards a commit.
