# Growing a running cluster

## The problem

The counts of ledgers, shards, finders and gateways were fixed at the first start, and a restore kept them. A network could not
take a 15th ledger without losing its data.

## Who learns of a new node, and when

The cluster file says where nodes are, and the stored settings say which are in service. A file may add nodes to the stored
settings, and never lack one. `cluster add` writes the file, waits until the new nodes are ready and every node has loaded it,
and only then stores the counts. An interrupted addition is just such a file, so `cluster restart` can complete it.

| Option | Verdict |
|---|---|
| Restart all nodes with the new counts | 48 restarts with a state to load, and the replicas of a group disagree about the counts meanwhile. |
| Resize every role in place | The gateway indexes a dozen structures by ledger or shard, without locks. |
| Rebuild the driver within a term | Proposals of the old driver could commit after the new one has read the state. An election excludes that. |
| **Ledgers have room for 64 peers, finders rebuild their view, coordinators and gateways restart** | Chosen. These paths existed. |

Commit delays and skews were interpolated over `ledger_count`, so a 15th ledger would have stepped the other clocks by up to
4 s. They now depend on the initial count. A new group's first settings have revision 1, as an old group's may, so gateways
follow only the initial groups.

## The shard of a submission ID

An ID is remembered for 400 days by the shard that admitted it, as a digest. With `hash % count`, a repetition would go to
another shard and settle again.

| Option | Verdict |
|---|---|
| Move the used IDs | Hundreds of millions of entries, and outcomes in history too; cycles in flight need a fence anyway. |
| The shard in the ID | Clients choose IDs. |
| Gateways query the old shard, then submit to the new one | A gateway with the old count can submit between the two steps. |
| **The old shard decides, in its log** | Chosen. |

Shard N takes the IDs whose hash with the seed N is divisible by N, so load stays even and IDs move only to later shards. A
submission goes to its first shard. That shard answers a known ID as ever. For an unknown ID that has a later shard under the
*logged* count it answers `wrong_shard`, and will do so for ever, because counts only rise. The gateway then tries the next.
No order of the shards' switches, and no stale gateway, can make two shards admit one ID. A refusal that a gateway derived
while a shard was down follows the same path.

The cost is a Raft round for each further shard visited: 1.5 visits on average after growing from one shard to two, and 2.1
with four. The initial shards still decode and log every submission. The finder's IDs are unique by construction and go to
any shard, so found cycles scale fully.

While an earlier shard of an ID is down, a gateway refuses its submission although the added shard runs (`TestKnownIssueAddedShardSettlesASubmissionWithoutTheInitialShard`).
One attempt had the gateway forward a submission to the next shard once the earlier one had been silent for 5 s without having accepted it. That passed the test, but in 4 of the 60 seeds of
`TestSeeds` (15, 22, 33 and 46) an ID that already had an attempt was started again, so it was reverted.
The added shard could also read the ID on the ledgers, as a shard does after a loss. That was not built: with one more ledger down, a reuse would settle where it is now refused, which trades
an allowed refusal for a wrong answer. A safe fix must copy the earlier shard's used IDs, which no longer grow once it has logged the new count.

## What else depended on the counts

- The loss report of a restore read the backup's ledgers only, and would have omitted everything on an added one.
- `FollowParticipant` from the tip would have started an added ledger at its tip too, whenever the stream happened to reopen.
- `cycle watch` followed the shards of its start, and silently missed an added one. The SDK now polls the
  count, and reads a new shard from cursor 0, so the poll's delay loses nothing.
- The output of `replay`, the commands' tables and the console took each currency's precision from the ledgers at their start.

## A gateway before its restart

Gateways restart one at a time, so one accepts writes for an added ledger while another has never heard of it. That one
panicked in `GetCycle`, when the shard named the ledger. A bounds check alone would have left three wrong answers: lists
without the ledger, a conclusive NOT_FOUND for a refusal that only it holds, and `UNKNOWN_LEDGER`, which no client retries.

| Option | Verdict |
|---|---|
| Treat the ledger as unreachable | Every list over all ledgers fails while the coordinators restart, or until an interrupted addition is completed. |
| **Open the ledger for reads at first use; writes are `UNAVAILABLE`** | Chosen. Posting keeps its fixed arrays, without a lock. |

The stored count is polled once a second, which is longer than the restarts of a small cluster. While its cluster file lists
more ledgers than that count, a gateway therefore asks ledger 1 before each read over all ledgers.

## Measurements

The standard profile with one gateway, on a shared 32-core machine, one run of 50 s each. The audit ran throughout and passed.

| Load | Added, with the command's duration | Cycles | p99 | Worst latency |
|---|---|---|---|---|
| `tiered-peak`, found cycles | shard 2.5 s, ledger 4.8 s, gateway 1.8 s, finder 2.9 s | 78,475 settled, none refused | 2.1 s | 2.9 s |
| 2,000 submitted cycles/s | shard 2.5 s, ledger 4.5 s, gateway 1.8 s, shard 3.1 s | 100,042 settled, none refused | 1.9 s | 2.3 s |

Between additions the first run's p99 was 1.05 s. A third run added a first finder under submitted cycles. It netted the debts
that those cycles name, and 45,286 cycles were refused, nearly all as stale, as with any finder. The throughput of submitted
cycles on added shards was not measured.

The simulation adds shards in half of its runs. With the ownership check moved before the look-up of a known ID, 9 of its 60
seeds fail.
