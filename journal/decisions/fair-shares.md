# Fair shares of reads and of stored IDs

## Problem

One client could use up what all clients share. The figures are from one run of each version: ledgers of one replica,
1,000,000 open debts, of which one member owes 500,000 to 40,000 others, on 32 shared cores at a load average near 30.

| | Before | After |
|---|---|---|
| That member's positions by counterparty, in pages of 100 | 68 s | 1.6 s |
| Another member's list, while an auditor keeps 256 of those calls open | 4.5 s, 4.8 s, `UNAVAILABLE` | 17, 11, 11 ms |
| Another member's explanation, while that one keeps 16 open | 296, 416, 374 ms | 29, 70, 88 ms |
| A page of one subject's tokens among 500,000, under shard 1's state lock | 74 ms | 0.8 µs |
| A page of all tokens | 648 ms | 2.6 µs |

The second row measures the queue and the cheaper page together. With 800 explanations open, the other member's was
`UNAVAILABLE` before.

## Reads

A replica's scan slots and the finder's explanation slot were served in arrival order. The gateway kept those queues
short for participants, but not for auditors, operators or the finder.

| Option | Why not |
|---|---|
| Give auditors and operators a participant's 2 scans | They read for everyone, and a slot includes the read barrier's round trip. Each further gateway adds to the share. |
| Refuse their calls above 16 | Programs that follow the documented limits would fail. |
| Round robin by request | A caller with scans of 1 s gets a thousand times the share of one with scans of 1 ms. |

None of these was built. `fairshare.Queue` serves the caller that has used the least time, and never gives one caller
every slot, because a scan cannot be preempted. The gateway names the caller in a gRPC header. The finder has two slots
for that reason, so explanations can now take a fifth of its planning time, and one caller's a tenth.

The first version raised a caller's used time to the queue's virtual time at every request, as the textbook does for an
idle flow. A caller with short requests then lost its lag again and again, and got 257 s where the others got 581 s.
It now keeps up to 5 s of lag.

## Positions by counterparty

Each page visited all of the member's obligations. An index of pairs by name would cost every post of a new pair a tree
insertion. Visiting only the pairs for each page is still quadratic. So the first page sorts the pairs, and the replica
keeps the order outside its replicated state. A later page finds its pairs by hash and sums only those; after a change of
leader it sorts again. The page token holds the first page's cursor, and an order that is older than that is not used,
because it could lack a counterparty that the list must have.

## Stored IDs

At `participant_rate_limit`, a member could store 1.7 billion IDs a day, in a store that is sized for 1.2 billion in all.

| Option | Why not |
|---|---|
| Store no ID for a hold | A delayed duplicate would undo a later release. Rejected transfers are as cheap. |
| A shorter retention for cheap writes | It weakens the rule that a repetition never applies twice. |
| A counter in the ledger's accounts | It survives restarts, but an account fills its cache line, a rejected write may have no account, and the share would multiply by 14 ledgers. |
| One quota for all writes | A runaway hold would stop the member's posting, and a large import its withdrawals. |

The gateway has two quotas for each participant. It charges a write when it sends it, so that concurrent batches cannot
all pass, and refunds one that stored nothing, so that retries in an outage and a repeated import are free. At the default,
a member that does nothing but write stores 482 million IDs in 400 days through each gateway, where it could store
691 billion. Both quotas were first 200,000 a day, but the busiest dealer of the tiered shape posts 4.4% of all debts, which
is 133,000 of 3 million before any payment or cancellation; that quota is now five times as large. A gateway's restart renews the quotas; a member cannot cause one.

## Expired tokens

Accepting an expired token for `RenewToken` would have let a restarted agent continue, but then a token's lifetime would
limit nothing. The agent saves each renewal instead, under the hash of the text that it was given. Revocation checks only
the signature, since the text merely names an ID.
