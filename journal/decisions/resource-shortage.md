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
Growth is refused only if a group could not serve without its short nodes: a replicated one needs a majority, the finders one, and no ledger needs its log archive.
At first one node that was short of memory sufficed, so another program on one machine stopped every ledger. The price is that a machine with more nodes than its peers can run out of memory first.
An independent test found that the refusal of a new account also returned a member's deposit in a vault, so attestations ignore a shortage (`TestShortageReturnsNoDepositOfAVault`).
A silent node's report holds for 30 s, so a dead one stops nothing.

## The signal

The available memory is the least of the machine's `MemAvailable` and of what each cgroup above the process has left, with the page cache counted as free.
All nodes of a machine see it fall, so they need no shares. A fixed fraction as the reserve would stop a small cluster beside large
programs, so it is capped at eight times the node's size.

The slabs never shrink. By the available memory alone, a ledger that had once been full would have refused posts until a restart. A node that is a
sixteenth below its peak of records therefore needs only half of the reserve. Crediting it with 200 bytes for each free slot failed: caches had grown by more than that.

The first run under a cap survived the posts, and lost seven replicas to the cancellations that followed: each may leave 384 MiB of garbage between collections.
Every node now sets Go's memory limit to its size plus a quarter of what is available above its reserve, but at least a tenth above its live heap.

A forward-dated debt takes 8 bytes now and 250 to 1,300 when it is due. Holding back its release would make a close's payments depend on a machine's
memory. Each replica reports that future need instead, and the gateway sums it for each host. The need is that of the ledger's busiest day, and it refuses only
forward-dated debts for the busiest days of the ledgers that cause it. At first it counted every date at once and refused everything, which
[stopped every ledger](../bugs/api/forward-dated-debts-stop-every-ledger.md). The table's row of forward-dated debts is from that version.

## Under a cap

Real processes on four cores took writes until they were refused. A script supplied the cgroup's files from the sum of their anonymous memory, and killed the largest
node above the cap, so no kernel's limit was tried. Each row is one run, with two ledgers of three replicas and two finders unless it says otherwise. Sizes are in MiB.

| Writes | Cap | Accepted | Then | Peak |
|---|---|---|---|---|
| Debts, before the change | 3,072 | 2,330,000 | | A replica was killed |
| Debts | 3,072 | 1,570,000 | Restarts, a snapshot's installation, a paying close, 400,000 cancellations | 2,685 |
| Debts | 7,168 | 5,300,000 | The same without the installation; posts resumed after the cancellations | 5,894 |
| Debts, without finders | 6,144 | 6,420,000 | An installation, from 1,365 to 1,579 in that replica | 4,903 |
| Debts with the longest IDs and references | 4,096 | 560,000 | Restarts, a paying close | 3,119 |
| Forward-dated debts | 3,072 | 960,000 | Their value date, from 837 | 2,130 |
| Members with an account | 3,072 | 633,000 | Restarts, an installation, a close | 2,508 |
| Trades | 3,072 | Under 990,000 | Restarts, a paying close | 2,611 |
| Debts on 64 ledgers of one replica | 8,192 | Until a finder was short | | 5,953 |
| Debts on one replica, without finders | 10,240 | 24,940,000, near the ledger's limit | A restart | 4,944 |

Those 64 ledgers take 4 GiB while idle, and lost nodes under a cap of that size before any post. The limits of 150 million forward-dated debts and 5 million accounts were not reached.

`bench idle` took 0.6, 0.6 and 0.7 cores before, and 0.6, 0.7 and 0.7 after.
