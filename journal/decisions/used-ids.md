# Used IDs, new attempts and write-offs

## Problem

- An ID was remembered only by its history key. After `history_retention` a repeated import paid settled invoices again,
  brought cancelled ones back, and credited a deposit twice.
- A post that was rejected during a suspension used up its ID, so the same file posted nothing after the resume.
- A suspended debtor could cancel or reduce its debts, and a reduction to the paid part read SETTLED with `cancelled=0`.

The store has to hold 1.2 billion IDs for 400 days, 370 million of them on the busiest ledger, and lies on the path of
every post.

## The store

| Option | Why not |
|---|---|
| History keys with a longer retention | 3.8-4.0 us for each put (docs/internals/storage.md), variable-width keys and values. |
| A hash table in memory | At least 40 bytes for each ID: 15 GB on each replica of the busiest ledger. |
| A hash table on disk | A random write for each ID, and a snapshot cannot share a mutable file. |
| A filter alone | A false positive would drop a new debt, and there is no verdict. |
| A 64-bit key | With 370 million stored keys, about 2^36 hashes find an ID that blocks some other member's. |

None of these was built. The choice is a second log-structured merge tree of 40-byte entries inside the history, so that
it shares checkpoints, transfer, backup and the crash tests. Keys are SHA-256 prefixes, hence uniform: a flush is a
counting sort, a filter fills sequentially, and the offset of a block is computed.

Runs merge by size and not by level, because every snapshot flushes a short run. `TestIDMergesBoundRunsAndRewrites` applies
the policy to 400 million IDs: 11-14 runs at the end, at most 22 on the way, and 4.6-6.3 writes of each ID.

An obligation gets its entry when it closes, not when it is posted. That is one put and not two, the entry has the final
verdict and the closing cursor, and a debt that stays open for years cannot lose its ID. The digest of the fields has 64
bits and, for debts and cycles, is not cryptographic: a collision only answers its own author with "duplicate".

A miss is not entirely free of reads. A filter of 20 bits for each ID passes about 0.03% of the keys in each run.

## Measurements

`go test ./internal/replication/storage -run '^$' -bench UsedIDs -benchtime 12000000x`: five minutes at 40,000 IDs a second.
CPU time on a 32-core AMD EPYC virtual machine under a load average of about 33, with a warm page cache; three runs.

| | ns |
|---|---|
| Key (SHA-256) | 180-210 |
| Put, with its key, flushes, merges and the kernel; sorting indexes | 779-834 |
| The same, sorting copies of the entries, whose cache misses overlap (kept) | 701-732 |
| Miss | 315-446 |
| Miss after `PrefetchIDs` of 32 keys, which the ledger uses | 124-140 |
| Hit in a run | 3,500-4,300 |

An ID takes 42.7 bytes of disk and 2.59 of memory, and nothing is allocated for one. Opening the store took 32-43 ms.
One run with 100 million IDs gave 816 ns for a put, 664 for a miss, 281 for a prefetched miss, and 201 ms for opening.

An obligation costs a key and a prefetched miss at its post, and a put at its close: about 1 us in all, of which the
flushes and merges run off the applying goroutine. Keeping the key with the open obligation would save the second hash.

## A repetition while the shard is down

The first version remembered submission IDs only on the shard. With the shard killed and the history expired, the gateway
found no trace on the ledgers, abandoned the repetition, and reported REFUSED for a cycle that had settled. A ledger now
remembers each client's cycle that it took part in, and records no refusal marker for it. The gateway then waited until
IN_DOUBT even after the shard had returned, because it stopped resubmitting after 10 s; it now resubmits what the ledgers
leave undecided.

## New attempts

A delayed duplicate and a deliberate repetition have the same bytes, so the client has to say which it sends.

| Option | Result |
|---|---|
| Forget rejections | A delayed duplicate creates a debt whose client was told that it had failed. |
| A gateway stamps each call | An SDK retry through a second gateway looks deliberate. |
| A random token for each run | One entry for each token, and the unanswered post of a killed run survives a later rejection. |
| A counter that the rejection supplies (chosen) | One entry. A rejection covers every attempt up to its own. |

The SDK never raises the attempt by itself. `obligation post` and `import` cannot tell their own rejection from an earlier
run's, so they follow the first with exactly one new attempt. A gateway sends its rejection of an unknown creditor through
the ledger, so that it too is final for that attempt.

## Write-offs

A reduction adds to `cancelled`, and a raise takes it back. An obligation with a positive `cancelled` closes as CANCELLED,
also if the rest is paid later. Marking only the reduction that closes a debt would let a debtor leave one minor unit,
pay it, and show SETTLED. An operator may still reduce or cancel a suspended debtor's debts, as an insolvency needs, and
the event names the operator.
