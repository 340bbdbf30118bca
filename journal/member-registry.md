# One registry of member names

## Problem

Any spelling opened a permanent account: `acme`, `"acme "`, `Acme`, a no-break or zero-width space, an NFD form. So did a
member's typo in a creditor, and ten members could fill a ledger's 5 million accounts. No ledger can decide either
question alone: a creditor may have its accounts on other ledgers only, and two ledgers could each accept one spelling.

## Where the names live

| Option | Verdict |
|---|---|
| Normalise names silently | Merges stored look-alikes, which hold different money, and does not stop typos. |
| Ask every ledger for each unknown name | Two gateways can still admit `acme` and `Acme` at once, and one dead ledger stops all onboarding. |
| Open every member on every ledger | 14 times the accounts, and the same race. |
| A replicated group of its own | Three more processes in every deployment, backup and restore, for a few megabytes. |
| In the coordinator's machine | Ties the names to a data path that changes for speed. |
| A second machine in shard 1's group | Chosen. `registry.Host` routes by a first byte that no protobuf message has. |

The cost: while shard 1 is down, a new name gets `UNAVAILABLE`. Membership never ends, so gateways cache it without
invalidation. A gateway that starts during the outage reads the names from the ledgers' accounts instead. On a stream, only
the writes with uncached names wait; a batch waits as a whole, because it promises order.

The gateway computes the look-alike key and the log stores it. Computing it in the machine would let replicas that are
built with different Unicode tables diverge. Accents are significant (`Muller` is not `Müller`); case, normalization,
spaces, invisible characters and the commonest Cyrillic, Greek and punctuation homoglyphs are not.

## Names that predate the registry

The offline migration cannot collect them: on separate machines, shard 1's replicas have no ledger data. A restore has the
same gap, because its groups were exported at different moments. One mechanism covers both. The registry records the
cluster ID for which the ledgers' names were imported; a gateway that sees another ID (none after format 1, a new one after a
restore) imports every account's name, look-alikes included. No new name is accepted before that has ended.

## Padding in IDs

The import trimmed cells and the API did not, so `"inv-1 "` was two debts. Trimming in the API would post a stored padded ID
a second time on a retry. The API therefore refuses padding in an ID that it creates, and accepts it in look-ups.

## Measurements

32-core AMD EPYC at a load average of 40 to 60, three alternating runs each.

| Cache of 400,000 names, both look-ups of one post (`BenchmarkMemberCacheLookup`) | ns |
|---|---|
| Exact names in a pointer-free set: slot, offset and text are three dependent cache misses | 686, 589, 610 |
| Seeded 64-bit hashes (chosen) | 376, 387, 365 |

A false hit would let one misspelled name open an account; its probability is at most 3e-13 for each such name.

| 1.2 million deposits to 400,000 new firms on 14 ledgers of 3 replicas, one `Writer` | Seconds |
|---|---|
| Without the registry | 3.5, 2.6, 2.8 |
| With it (exact-name cache) | 3.2, 3.1, 3.6 |
