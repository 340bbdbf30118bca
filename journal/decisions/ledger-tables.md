# The ledger's tables are packages

## Problem

`Ledger` had 291 methods, and its rules shared every field of the accounts, debts and swaps with the prefetching, the workers and the queries. An amendment
changed an obligation's fields in a closure, and then had to emit its own record. What a role may send was decided in four places.

## Design

| Package | Owns | The rules change it through |
|---|---|---|
| `ledger/accounts` | Names, funds and their totals, controls | `AddFunds` and `ChangeControls`. Funds and controls have only getters. |
| `ledger/debts` | Obligations, pairs, due times, the due index, their snapshot encoding | `AddPosted`, `MoveParts` and `ApplyChange`, which takes a `Change` as data and records it. An obligation has only getters. |
| `ledger/swaps` | The links and texts of submissions, attempts and legs; deadlines; tombstones | Exported fields, because setting them is what the swap rules do. |

`debt_access.go` is where the rules meet the workers: it awaits a partition, defers a change or invalidates a probe. `authorization.go` has the one check of roles.

| Option | Result |
|---|---|
| Interfaces between the rules and the tables | Not built. The accessors are inlined now, and an indirect call would also make its arguments escape. |
| Getters and setters for the swaps too | Not built. It would rename each assignment, and protect nothing. |
| The workers in a package of their own | Not built. They schedule the journal, history and grants of `Ledger` itself, so they stay beside it, in the `workers` files. |

The interface of `debts` is still wide, at about 180 symbols with fields and constants. Many of them serve batches, probes, prefetching and views.

## Checks

A script made the whole change, so it could be repeated on top of other work. Before and after it, 24 random runs of 14 entries, in versions 2 to 7, with and without
workers and with restarts, gave equal hashes of all history writes, responses, snapshots and four queries. Each entry also sent nine commands and both kinds of batch in every role.
The script's first result made two accessors call themselves, which that comparison and the linter both found.

`BenchmarkMarket/serial` gave these processor times for a posting, in µs. The three builds ran at once on one core each, and changed cores between runs.
Other work overloaded the machine about fivefold, so only the comparison counts, and it shows no difference beyond the noise.

| Release 0.4.0 | With the close's payments and calendar | With the tables in packages too |
|---|---|---|
| 11.1, 12.4, 13.5 | 11.1, 12.2, 13.1 | 10.9, 11.6, 13.1 |
