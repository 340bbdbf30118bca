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

The cost: while shard 1 is down, a new name gets `UNAVAILABLE`. Gateways cache membership, and read it
again after a removal. A gateway that starts during the outage reads the names from the ledgers' accounts instead. On a stream, only
the writes with uncached names wait; a batch waits as a whole, because it promises order.

The gateway computes the look-alike key and the log stores it. Computing it in the machine would let replicas that are
built with different Unicode tables diverge. Accents are significant (`Muller` is not `Müller`); case, normalization,
spaces, invisible characters and Unicode's confusables are not.

## Confusables

A hand-written table of 40 characters passed `νisa`, `һsbc` and `ԁbs`. It mapped ν to n, after its capital, although ν is drawn
like v. No single key can be both case-insensitive and true to each case's shape, so a name outside ASCII has up to four: its
case-folded form, and the skeletons of the name as typed, in lower case and in upper case. Names that share any key look alike.
ASCII names keep their one key. The full skeleton would equate `1` with `l`, `0` with `O` and `m` with `rn`, and so refuse
generated names such as `p1` beside `pl`. The import described below adds the new keys to stored members.

## Accidents and removal

An operator's post admitted both parties before the ledger had judged it, so a typo, or a rejected post, left a member for good.
Nothing tells a typo from a new firm, so a post now admits nobody. `operator_posts_add_members` restores the old rule for trials
and tests. A deposit still admits its payee: it is how most firms join, and a wrong one can be withdrawn and the name removed.

| Removal | Verdict |
|---|---|
| Close the account in every ledger's log | Exact, but a check on the posting path, a tombstone on ledgers where the name has no account, and a reopening. |
| Leases on the gateways' caches | Members' writes would stop with shard 1. |
| **Remove, wait three polls, check again** | Chosen. A write that slipped in restores the membership. |

A gateway that was cut off from shard 1 kept a removed name, and one that started during an outage read it from the ledgers' accounts.
A removal is therefore also a permanent entry among every ledger's revocations, which each gateway polls anyway. A ledger refuses
a write to a removed name from a gateway that has yet to read that entry ([member-races.md](../bugs/members/member-races.md)).

A deposit admits its payee only if the ledger would apply it after the earlier deposits of its message. Checking each by itself
admitted both names of a repeated request ID. The registry lets one ID admit one name at a time, which covers concurrent calls.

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
