# Refusing growth before a resource ends

## Problem

Only the limits on their number refused posts. A full ledger takes 6.3 to 33 GB in each replica, so a smaller machine lost its nodes to the
kernel, and they could not load their state again. A full disk has the same shape.

## The refusal

Each node streams a report to the gateways, which sends nothing while it is unchanged. A gateway sets a flag in the header of each batch for an
affected ledger, and the ledger refuses whatever would add a record to its memory.

| Option | Verdict |
|---|---|
| A setting for the limits | No safe default exists, and IDs of different lengths differ fivefold. |
| The leader refuses, by its followers' reports | It hears no finder, archive or shard, and cannot tell a post from a repetition before the log. |
| The gateway refuses posts itself | A repetition would lose its verdict, and only the ledger knows that a deposit opens an account. |
| A flag in the logged batch | Chosen. Replicas stay equal, and no state is added. Refused posts still pass through the log. |

The error is the retryable `OVERLOADED`. `LIMIT_REACHED` must be stored, which grows the state, and a burst that netting absorbs seconds later would need new attempts.
One short node suffices, because its loss leaves the group without a spare. A silent node's report holds for 30 s, so a dead one stops nothing.

## The signal

The available memory is the least of the machine's `MemAvailable` and of what each cgroup above the process has left, with the page cache counted as free.
All nodes of a machine see it fall, so they need no shares. A fixed fraction as the reserve would stop a small cluster beside large
programs, so it is capped at eight times the node's size.

The slabs never shrink. By the available memory alone, a ledger that had once been full would have refused posts until a restart. A node that is a
sixteenth below its peak of records therefore needs only half of the reserve. Crediting it with 200 bytes for each free slot failed: caches had grown by more than that.

The first run under a cap survived the posts, and lost seven replicas to the cancellations that followed: each may leave 384 MiB of garbage between collections.
Every node now sets Go's memory limit to its size plus a quarter of what is available above its reserve, but at least a tenth above its live heap.

A forward-dated debt takes 8 bytes now and 250 to 1,300 when it is due. Holding back its release would make a close's payments depend on a machine's
memory. Each replica reports that future need instead, and the gateway sums it for each host.
